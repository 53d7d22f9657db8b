//! Compiles a sealed module, and calls it. This is the only file that knows the runtime.

use std::cell::RefCell;
use std::sync::{Arc, LazyLock, Mutex, OnceLock};

use bytemuck::{bytes_of, cast_slice, from_bytes, from_bytes_mut, pod_read_unaligned};
use quayside_cluster::protocol::show::{Module, ModuleId};
use quayside_wire::Cue;
use wasmtime::{Config, Engine, Instance, Memory, Store, TypedFunc, WasmBacktrace};

use crate::abi::{BOARD, CUE_DATA, ME, ME_END, Me, PAGE, SUMS, TOPIC, TURN, TURN_END, Turn};
use crate::seal::{ENTRIES, FENCE, FUEL, FUEL_LEFT, Unfit, seal};

/// Modules that are kept compiled in a process, and instances on a thread. A swap needs two at once.
const KEPT: usize = 8;

static ENGINE: LazyLock<Engine> = LazyLock::new(|| engine(None));
static COMPILED: Mutex<Vec<(ModuleId, Arc<Compiled>)>> = Mutex::new(Vec::new());
thread_local! {
    static GUESTS: RefCell<Vec<(ModuleId, Option<Guest>)>> = const { RefCell::new(Vec::new()) };
}

/// None for a module that cannot be sealed. Loading refuses those, so only a damaged log has one.
type Compiled = OnceLock<Option<wasmtime::Module>>;

/// A trap by a signal costs some microseconds, and this way it costs about as much as a call. The checks of bounds
/// that it takes are against a constant.
fn engine(backtrace: Option<std::num::NonZeroUsize>) -> Engine {
    let mut config = Config::new();
    config.signals_based_traps(false).wasm_backtrace_max_frames(backtrace).memory_init_cow(false);
    config.memory_reservation(PAGE as u64).memory_reservation_for_growth(0).memory_guard_size(0);
    Engine::new(config.memory_may_move(false)).expect("this processor has a compiler")
}

fn compile(engine: &Engine, code: &[u8]) -> Result<wasmtime::Module, Unfit> {
    wasmtime::Module::from_binary(engine, &seal(code)?)
        .map_err(|error| Unfit::Malformed(format!("{error:#}")))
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
    recall(&mut COMPILED.lock().expect("nothing panics with it"), module.id, || {
        let (compiled, code) = (Arc::<Compiled>::default(), module.code.clone());
        let theirs = compiled.clone();
        // Without the thread, whoever first needs the module compiles it.
        _ = std::thread::Builder::new()
            .name("compile rules".into())
            .spawn(move || _ = theirs.get_or_init(|| compile(&ENGINE, &code).ok()));
        compiled
    });
}

/// This thread's instance of a module.
pub fn with_guest<T>(module: &Module, work: impl FnOnce(Option<&mut Guest>) -> T) -> T {
    let make = || {
        let compiled =
            recall(&mut COMPILED.lock().expect("nothing panics with it"), module.id, Arc::default).clone();
        compiled.get_or_init(|| compile(&ENGINE, &module.code).ok()).as_ref().map(Guest::new)
    };
    GUESTS.with_borrow_mut(|guests| work(recall(guests, module.id, make).as_mut()))
}

pub struct Guest {
    store: Store<()>,
    instance: Instance,
    memory: Memory,
    entries: [TypedFunc<(), ()>; 2],
}

/// The fuel that a call has used, unless it has trapped.
pub type Outcome = wasmtime::Result<u32>;

impl Guest {
    fn new(module: &wasmtime::Module) -> Guest {
        let mut store = Store::new(module.engine(), ());
        let instance = Instance::new(&mut store, module, &[]).expect("there is memory for one page");
        let entries =
            ENTRIES.map(|(name, ..)| instance.get_typed_func(&mut store, name).expect("it is sealed"));
        Guest {
            memory: instance.get_memory(&mut store, "memory").expect("it is sealed"),
            store,
            instance,
            entries,
        }
    }

    /// One whose traps say where they were, which takes time.
    pub fn for_explaining(code: &[u8]) -> Result<Guest, Unfit> {
        Ok(Guest::new(&compile(&engine(std::num::NonZeroUsize::new(16)), code)?))
    }

    /// Leaves nothing in memory but the module's constants, and this board.
    pub fn lay_out(&mut self, board: &[u8]) {
        let memory = self.memory.data_mut(&mut self.store);
        memory[..TURN_END].fill(0);
        put(&mut memory[BOARD..SUMS], board);
    }

    /// `describe` fills in a `Me` that is all zeros. The answer is in [`Guest::me`].
    #[inline]
    pub fn body(&mut self, describe: impl FnOnce(&mut Me)) -> Outcome {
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
    pub fn show(&mut self, board: &[u8], sums: &[i64], mut turn: Turn, cue: Option<&Cue>) -> Outcome {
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
    fn call(&mut self, entry: usize) -> Outcome {
        self.entries[entry].call(&mut self.store, ())?;
        Ok(ENTRIES[entry].1 - pod_read_unaligned::<u32>(&self.memory.data(&self.store)[FUEL_LEFT..][..4]))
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
