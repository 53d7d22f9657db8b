//! Compiles a sealed module, and calls it. This is the only file that knows the runtime.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, OnceLock};

use bytemuck::{bytes_of, cast_slice, from_bytes, from_bytes_mut, pod_read_unaligned};
use quayside_cluster::protocol::show::{Module, ModuleId};
use quayside_wire::Cue;
use wasmtime::{Config, Engine, Instance, Memory, Store, TypedFunc, WasmBacktrace};

use crate::abi::{BOARD, CUE_DATA, ME, ME_END, Me, PAGE, SUMS, TOPIC, TURN, TURN_END, Turn};
use crate::outline::Outline;
use crate::seal::{ENTRIES, FENCE, FUEL, FUEL_LEFT, seal};

/// Modules that are kept compiled in a process, and instances on a thread. A swap needs two at once.
const KEPT: usize = 8;

static ENGINE: LazyLock<wasmtime::Result<Engine>> = LazyLock::new(|| engine(None));
static COMPILED: Mutex<Vec<(ModuleId, Arc<Compiled>)>> = Mutex::new(Vec::new());
thread_local! {
    static GUESTS: RefCell<Vec<(ModuleId, Option<Guest>)>> = const { RefCell::new(Vec::new()) };
}

/// None for a module that cannot be sealed, which is so on every machine. Loading refuses those.
type Compiled = OnceLock<Result<Option<wasmtime::Module>, HostFault>>;

/// This machine has failed to run a module that another may well run. So nothing that it has computed of that tick is a result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this machine cannot run the show's rules {}: {why}. They are compiled to machine code, so it needs free memory \
     that it may make executable, which systemd's MemoryDenyWriteExecute forbids",
    .module.id
)]
pub struct HostFault {
    pub(crate) module: Module,
    why: String,
}

impl HostFault {
    pub fn new(module: &Module, error: &impl std::fmt::Display) -> HostFault {
        HostFault { module: module.clone(), why: format!("{error:#}").replace('\n', " ") }
    }
}

/// A trap by a signal costs some microseconds, and this way it costs about as much as a call. The checks of bounds
/// that it takes are against a constant.
fn engine(backtrace: Option<std::num::NonZeroUsize>) -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    config.signals_based_traps(false).wasm_backtrace_max_frames(backtrace).memory_init_cow(false);
    config.memory_reservation(PAGE as u64).memory_reservation_for_growth(0).memory_guard_size(0);
    Engine::new(config.memory_may_move(false))
}

fn compile(
    engine: &wasmtime::Result<Engine>,
    module: &Module,
    sealed: &[u8],
) -> Result<wasmtime::Module, HostFault> {
    let engine = engine.as_ref().map_err(|error| HostFault::new(module, error))?;
    wasmtime::Module::from_binary(engine, sealed).map_err(|error| HostFault::new(module, &error))
}

fn seal_and_compile(module: &Module) -> Result<Option<wasmtime::Module>, HostFault> {
    seal(&module.code, &Outline::default()).ok().map(|sealed| compile(&ENGINE, module, &sealed)).transpose()
}

fn compiled() -> MutexGuard<'static, Vec<(ModuleId, Arc<Compiled>)>> {
    COMPILED.lock().expect("nothing panics with it")
}

/// The entry for `id`, which is then the last to be dropped.
fn recall<T>(kept: &mut Vec<(ModuleId, T)>, id: ModuleId, make: impl FnOnce() -> T) -> &mut T {
    match kept.iter().position(|(other, _)| *other == id) {
        Some(at) => kept[..=at].rotate_right(1),
        None => kept.insert(0, (id, make())),
    }
    kept.truncate(KEPT);
    &mut kept[0].1
}

/// Compiles a module on a thread of its own, unless that has been done, so that no tick waits for it.
pub fn prepare(module: &Module) {
    begin_compiling(module);
}

fn begin_compiling(module: &Module) -> Arc<Compiled> {
    let begin = || {
        let (compiled, module) = (Arc::<Compiled>::default(), module.clone());
        let theirs = compiled.clone();
        // Without the thread, whoever first needs the module compiles it.
        _ = std::thread::Builder::new()
            .name("compile rules".into())
            .spawn(move || _ = theirs.get_or_init(|| seal_and_compile(&module)));
        compiled
    };
    recall(&mut compiled(), module.id, begin).clone()
}

/// Whether this thread can run a module. None while it is being compiled.
pub fn probe(module: &Module) -> Option<Result<(), HostFault>> {
    begin_compiling(module).get()?;
    Some(with_guest(module, |_| Ok(())))
}

/// This thread's instance of a module. A failure is not remembered, as the machine may recover.
pub fn with_guest<T>(
    module: &Module,
    work: impl FnOnce(Option<&mut Guest>) -> Result<T, HostFault>,
) -> Result<T, HostFault> {
    GUESTS.with_borrow_mut(|guests| {
        let is_known = guests.iter().any(|(id, _)| *id == module.id);
        let made = if is_known { None } else { instantiate(module)? };
        work(recall(guests, module.id, || made).as_mut())
    })
}

fn instantiate(module: &Module) -> Result<Option<Guest>, HostFault> {
    let entry = recall(&mut compiled(), module.id, Arc::default).clone();
    let code = entry.get_or_init(|| seal_and_compile(module)).clone();
    let code = code.inspect_err(|_| compiled().retain(|(_, other)| !Arc::ptr_eq(other, &entry)))?;
    code.map(|code| Guest::new(module, &code)).transpose()
}

pub struct Guest {
    module: Module,
    store: Store<()>,
    instance: Instance,
    memory: Memory,
    entries: [TypedFunc<(), ()>; 2],
}

/// The fuel that a call has used, or how it has trapped. That is the same on every machine.
pub type Outcome = wasmtime::Result<u32>;

impl Guest {
    fn new(module: &Module, code: &wasmtime::Module) -> Result<Guest, HostFault> {
        let mut store = Store::new(code.engine(), ());
        let instance =
            Instance::new(&mut store, code, &[]).map_err(|error| HostFault::new(module, &error))?;
        let entries =
            ENTRIES.map(|(name, ..)| instance.get_typed_func(&mut store, name).expect("it is sealed"));
        let memory = instance.get_memory(&mut store, "memory").expect("it is sealed");
        Ok(Guest { module: module.clone(), store, instance, memory, entries })
    }

    /// One whose traps say where they were, which takes time.
    pub fn for_explaining(module: &Module, sealed: &[u8]) -> Result<Guest, HostFault> {
        Guest::new(module, &compile(&engine(std::num::NonZeroUsize::new(16)), module, sealed)?)
    }

    /// Leaves nothing in memory but the module's constants, and this board.
    pub fn lay_out(&mut self, board: &[u8]) {
        let memory = self.memory.data_mut(&mut self.store);
        memory[..TURN_END].fill(0);
        put(&mut memory[BOARD..SUMS], board);
    }

    /// `describe` fills in a `Me` that is all zeros. The answer is in [`Guest::me`].
    #[inline]
    pub fn body(&mut self, describe: impl FnOnce(&mut Me)) -> Result<Outcome, HostFault> {
        let memory = &mut self.memory.data_mut(&mut self.store)[..ME_END];
        memory.fill(0);
        describe(from_bytes_mut(&mut memory[ME..]));
        self.call(0)
    }

    #[inline]
    pub fn me(&self) -> &Me {
        from_bytes(&self.memory.data(&self.store)[ME..ME_END])
    }

    /// The answer is in [`Guest::board`].
    pub fn show(
        &mut self,
        board: &[u8],
        sums: &[i64],
        mut turn: Turn,
        cue: Option<&Cue>,
    ) -> Result<Outcome, HostFault> {
        self.lay_out(board);
        let memory = self.memory.data_mut(&mut self.store);
        put(&mut memory[SUMS..TURN], cast_slice(sums));
        if let Some(Cue { by, says, .. }) = cue {
            turn.cue_by = by.map_or(0, |body| body.0);
            turn.topic_bytes = put(&mut memory[TOPIC..CUE_DATA], says.topic.as_bytes());
            turn.data_bytes = put(&mut memory[CUE_DATA..TURN_END], says.data.as_bytes());
        }
        put(&mut memory[TURN..TOPIC], bytes_of(&turn));
        self.call(1)
    }

    /// Without the zeros at its end.
    pub fn board(&self) -> &[u8] {
        let board = &self.memory.data(&self.store)[BOARD..SUMS];
        &board[..board.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)]
    }

    #[inline]
    fn call(&mut self, entry: usize) -> Result<Outcome, HostFault> {
        if let Err(error) = self.entries[entry].call(&mut self.store, ()) {
            return self.own_trap(error).map(Err);
        }
        Ok(Ok(ENTRIES[entry].1 - pod_read_unaligned::<u32>(&self.memory.data(&self.store)[FUEL_LEFT..][..4])))
    }

    /// Only these follow from a module's instructions. Any other, such as a stack that overflows, depends on the machine.
    #[cold]
    fn own_trap(&self, error: wasmtime::Error) -> Result<wasmtime::Error, HostFault> {
        use wasmtime::Trap::*;
        match error.downcast_ref() {
            Some(UnreachableCodeReached | MemoryOutOfBounds | IntegerDivisionByZero | IntegerOverflow) => {
                Ok(error)
            }
            _ => Err(HostFault::new(&self.module, &error)),
        }
    }

    /// Why the last call has trapped, and the numbers of the functions that it was in, innermost first.
    pub fn diagnose(&mut self, error: &wasmtime::Error) -> (&'static str, Vec<u32>) {
        let [fuel, fence] = [FUEL, FENCE].map(|name| {
            self.instance
                .get_global(&mut self.store, name)
                .expect("it is sealed")
                .get(&mut self.store)
                .unwrap_i32()
        });
        let why = match error.downcast_ref() {
            _ if fence == 0 => {
                "wrote to a static variable, past its stack, or to something else that it may only read"
            }
            Some(wasmtime::Trap::MemoryOutOfBounds) => "read past the end of its memory",
            Some(wasmtime::Trap::IntegerDivisionByZero) => "divided by zero",
            Some(wasmtime::Trap::IntegerOverflow) => "divided the least integer by -1",
            _ if fuel < 0 => "ran out of fuel",
            _ => "aborted, or panicked",
        };
        let frames = error.downcast_ref::<WasmBacktrace>().map_or(&[][..], WasmBacktrace::frames);
        // The last is the entry that sealing has added.
        (why, frames[..frames.len().saturating_sub(1)].iter().map(|frame| frame.func_index()).collect())
    }
}

/// Copies as much as there is room for, and says how much that is.
fn put(room: &mut [u8], bytes: &[u8]) -> u32 {
    let length = bytes.len().min(room.len());
    room[..length].copy_from_slice(&bytes[..length]);
    length as u32
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// The next use of the module fails, as if this machine had no memory to compile it in.
    pub fn fail_once(module: &Module) {
        let fault = HostFault::new(module, &wasmtime::Error::msg("no memory"));
        *recall(&mut compiled(), module.id, Arc::default) = Arc::new(Err(fault).into());
        GUESTS.with_borrow_mut(Vec::clear);
    }

    /// On this thread, the module's calls overflow the machine's stack from now on.
    pub fn overflow_the_stack_of(module: &Module) {
        let text = r#"(module (memory (export "memory") 1) (func $deep (export "body") (export "show") (call $deep)))"#;
        let code = compile(&ENGINE, module, &wat::parse_str(text).unwrap()).unwrap();
        GUESTS.set(vec![(module.id, Some(Guest::new(module, &code).unwrap()))]);
    }
}
