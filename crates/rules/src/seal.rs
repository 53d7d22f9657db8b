//! Refuses a module that could not be pure, and rewrites any other so that it is.
//!
//! A *sealed* module counts its own fuel, so that it traps at the same instruction in any runtime. It checks each write
//! against a fence, and resets its globals at each call, so that no call leaves anything for the next: which call is
//! next depends on how the crowd is cut.

use std::ops::Range;

use quayside_cluster::protocol::show::MAX_MODULE_BYTES;
use wasm_encoder::{
    BlockType, CodeSection, ConstExpr, Encode, ExportKind, ExportSection, Function, GlobalSection,
    GlobalType, InstructionSink, MemArg, MemorySection, MemoryType, RawSection, SectionId, ValType,
};
use wasmparser::types::Types;
use wasmparser::{
    BinaryReaderError, DataKind, ExternalKind, FunctionBody, Operator, Parser, Payload, Validator,
    WasmFeatures,
};

use crate::abi::{BODY_FUEL, DATA, ME, ME_END, PAGE, SHOW_FUEL, SUMS};
use crate::outline::Outline;

/// What compilers use unasked. Floats are left out, as their NaNs differ between processors, and their time with
/// their values.
const FEATURES: WasmFeatures = WasmFeatures::WASM2
    .difference(WasmFeatures::FLOATS)
    .difference(WasmFeatures::SIMD)
    .difference(WasmFeatures::MULTI_VALUE);
/// In all functions together. With no recursion this bounds the machine's stack.
const MOST_LOCALS: usize = 2048;
const MOST_FUNCTIONS: usize = 256;
const MOST_GLOBALS: usize = 64;
/// The time to compile grows with the cube of the first, and in step with the second, as a jump may carry every local
/// of its function. See `journal/a-shows-own-rules.md`.
const MOST_NESTED_LOOPS: usize = 16;
const MOST_JUMPS_BY_LOCALS: usize = 100_000;
/// The fuel for a division or a call, and the least for a copy.
const SLOW: i32 = 8;

/// A call leaves the fuel that it has not used at this address.
pub const FUEL_LEFT: usize = 0;
/// The exported globals. After a trap the first is below 0 if the fuel ran out, and the second 0 if the fence was met.
pub const FUEL: &str = "fuel";
pub const FENCE: &str = "fence";
pub const ENTRIES: [(&str, u32, usize); 2] = [("body", BODY_FUEL, ME_END), ("show", SHOW_FUEL, SUMS)];

/// Why a module is not loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("it is not a WebAssembly module in binary form; give the .wasm file that your compiler made")]
    NotWasm,
    #[error("it is malformed, or uses more than WebAssembly's integers: {0}")]
    Malformed(String),
    #[error("it has {found} {of}, and may have at most {most}")]
    TooLarge { of: &'static str, found: usize, most: usize },
    #[error("it imports `{0}`, and rules can import nothing; build it with the options in docs/rules.md")]
    Imports(String),
    #[error("it {0}, which rules may not")]
    Uses(&'static str),
    #[error("it does not export a function `{0}` that takes and returns nothing")]
    Lacks(&'static str),
    #[error(
        "its memory is not one page, with the stack below {ME} and constants from {DATA} on; build it with the \
         options in docs/rules.md"
    )]
    Layout,
    #[error(
        "it exports `{0}`, which would set it up, and only `body` and `show` are ever called; make each global a \
         constant that the compiler can work out, and export no other function"
    )]
    SetUp(String),
    #[error(
        "its stack begins at address {0}, and must lie below {ME}; link it with `--stack-first -z stack-size={ME}`"
    )]
    Stack(u32),
    /// Innermost first.
    #[error("{flaw}: see {}", .functions.join(", called by "))]
    In { flaw: Box<Unfit>, functions: Vec<String> },
    #[error("in a trial, {0}")]
    Traps(crate::Trap),
    #[error(
        "it is too slow for a full house: in a trial `body` used {found} fuel a call, and may average {most}"
    )]
    TooSlow { found: u64, most: u64 },
}

impl From<BinaryReaderError> for Unfit {
    fn from(error: BinaryReaderError) -> Unfit {
        Unfit::Malformed(error.to_string())
    }
}

/// The module without its custom sections, which hold names and debugging information.
pub fn strip(wasm: &[u8]) -> Result<Vec<u8>, Unfit> {
    if !Parser::is_core_wasm(wasm) {
        return Err(Unfit::NotWasm);
    }
    let mut module = wasm_encoder::Module::new();
    for payload in Parser::new(0).parse_all(wasm) {
        if let Some((id @ 1.., range)) = payload?.as_section() {
            let data = wasm.get(range).ok_or_else(|| Unfit::Malformed("it is cut short".into()))?;
            module.section(&RawSection { id, data });
        }
    }
    Ok(module.finish())
}

/// `outline` only serves to name the function that is at fault.
pub fn seal(wasm: &[u8], outline: &Outline) -> Result<Vec<u8>, Unfit> {
    at_most("bytes of code and constants", wasm.len(), MAX_MODULE_BYTES)?;
    let types = Validator::new_with_features(FEATURES).validate_all(wasm);
    let types = types.map_err(|error| outline.blame_at(error.offset(), error.into()))?;
    let sealed = Parts::of(wasm, outline, types)?.sealed()?;
    // No host can compile these. A table of them that nothing uses has been left out by now.
    Validator::new_with_features(WasmFeatures::WASM2.difference(WasmFeatures::GC_TYPES))
        .validate_all(&sealed)?;
    Ok(sealed)
}

pub fn at_most(of: &'static str, found: usize, most: usize) -> Result<(), Unfit> {
    if found > most { Err(Unfit::TooLarge { of, found, most }) } else { Ok(()) }
}

/// What is kept of a valid module. Tables are not, as nothing may use one.
struct Parts<'a> {
    wasm: &'a [u8],
    outline: &'a Outline,
    types: Types,
    type_section: Range<usize>,
    data_section: Option<Range<usize>>,
    /// Of each function.
    signatures: Vec<u32>,
    bodies: Vec<FunctionBody<'a>>,
    globals: Vec<(GlobalType, i64)>,
    exports: Vec<(&'a str, u32)>,
}

impl<'a> Parts<'a> {
    fn of(wasm: &'a [u8], outline: &'a Outline, types: Types) -> Result<Parts<'a>, Unfit> {
        let (signatures, bodies, globals, exports) = Default::default();
        let mut parts = Parts {
            wasm,
            outline,
            types,
            type_section: 0..0,
            data_section: None,
            signatures,
            bodies,
            globals,
            exports,
        };
        Parser::new(0).parse_all(wasm).try_for_each(|payload| parts.take(payload?))?;
        at_most("functions", parts.bodies.len(), MOST_FUNCTIONS)?;
        at_most("globals", parts.globals.len(), MOST_GLOBALS)?;
        Ok(parts)
    }

    fn take(&mut self, payload: Payload<'a>) -> Result<(), Unfit> {
        match payload {
            Payload::TypeSection(section) => self.type_section = section.range(),
            Payload::ImportSection(section) => {
                if let Some(import) = section.into_imports().next().transpose()? {
                    return Err(Unfit::Imports(
                        format!("{}.{}", import.module, import.name).escape_debug().collect(),
                    ));
                }
            }
            Payload::FunctionSection(section) => {
                self.signatures = section.into_iter().collect::<Result<_, _>>()?
            }
            Payload::MemorySection(section) => {
                for memory in section {
                    if memory?.initial > 1 {
                        return Err(Unfit::Layout);
                    }
                }
            }
            Payload::GlobalSection(section) => {
                for global in section {
                    let wasmparser::Global { ty, init_expr } = global?;
                    let ty = GlobalType {
                        val_type: integer(ty.content_type)?,
                        mutable: ty.mutable,
                        shared: false,
                    };
                    self.globals.push((ty, constant(&init_expr)?));
                }
            }
            Payload::ExportSection(section) => {
                let functions = section.into_iter().flatten().filter(|it| it.kind == ExternalKind::Func);
                self.exports = functions.map(|it| (it.name, it.index)).collect();
            }
            Payload::StartSection { func, .. } => {
                let flaw = Unfit::Uses("has a start function, as for a global that is not a constant");
                return Err(self.outline.blame(func, flaw));
            }
            Payload::DataSection(section) => {
                self.data_section = Some(section.range());
                for data in section {
                    let data = data?;
                    let DataKind::Active { offset_expr, .. } = data.kind else { continue };
                    if !(DATA as i64..=PAGE as i64 - data.data.len() as i64)
                        .contains(&constant(&offset_expr)?)
                    {
                        return Err(Unfit::Layout);
                    }
                }
            }
            Payload::CodeSectionEntry(body) => self.bodies.push(body),
            _ => {}
        }
        Ok(())
    }

    fn signature(&self, function: u32) -> &wasmparser::FuncType {
        self.types[self.types.as_ref().core_function_at(function)].unwrap_func()
    }

    /// Functions and globals keep their numbers, and the new ones follow them.
    fn sealed(&self) -> Result<Vec<u8>, Unfit> {
        let (mut code, mut callees, mut locals) = (CodeSection::new(), Vec::new(), 0);
        let mut jumps_by_locals = 0;
        let mut add = |index, body: &FunctionBody| {
            let mut rewriter = self.rewriter(index, body)?;
            locals += rewriter.scratch as usize;
            at_most("local variables or more", locals, MOST_LOCALS)?;
            jumps_by_locals += count_jumps(body)? * rewriter.scratch as usize;
            at_most(
                "or more of a function's jumps times its local variables",
                jumps_by_locals,
                MOST_JUMPS_BY_LOCALS,
            )?;
            rewriter.rewrite(self.wasm, body)?;
            code.function(&rewriter.function);
            callees.push(rewriter.callees);
            Ok(())
        };
        for (index, body) in (0..).zip(&self.bodies) {
            add(index, body).map_err(|flaw| self.outline.blame(index, flaw))?;
        }
        if let Some(function) = self.outline.innermost(find_recursion(&callees)) {
            return Err(self.outline.blame(function, Unfit::Uses("has a function that calls itself")));
        }

        let (mut exports, mut signatures) = (ExportSection::new(), self.signatures.clone());
        for (name, fuel, fence) in ENTRIES {
            let is_plain = |it: &wasmparser::FuncType| it.params().is_empty() && it.results().is_empty();
            let inner = self.exports.iter().find(|it| it.0 == name && is_plain(self.signature(it.1)));
            let &(_, inner) = inner.ok_or(Unfit::Lacks(name))?;
            exports.export(name, ExportKind::Func, signatures.len() as u32);
            signatures.push(self.signatures[inner as usize]);
            code.function(&self.entry(inner, fuel, fence));
        }
        let mut globals = GlobalSection::new();
        for &(ty, value) in &self.globals {
            let is_wide = ty.val_type == ValType::I64;
            globals.global(
                ty,
                &if is_wide { ConstExpr::i64_const(value) } else { ConstExpr::i32_const(value as i32) },
            );
        }
        for name in [FUEL, FENCE] {
            exports.export(name, ExportKind::Global, globals.len());
            globals.global(
                GlobalType { val_type: ValType::I32, mutable: true, shared: false },
                &ConstExpr::i32_const(0),
            );
        }
        let (mut memories, mut functions) = (MemorySection::new(), Vec::new());
        memories.memory(MemoryType {
            minimum: 1,
            maximum: Some(1),
            memory64: false,
            shared: false,
            page_size_log2: None,
        });
        exports.export("memory", ExportKind::Memory, 0);
        signatures.encode(&mut functions);

        let mut module = wasm_encoder::Module::new();
        module
            .section(&RawSection { id: SectionId::Type.into(), data: &self.wasm[self.type_section.clone()] });
        module.section(&RawSection { id: SectionId::Function.into(), data: &functions });
        module.section(&memories).section(&globals).section(&exports).section(&code);
        if let Some(range) = self.data_section.clone() {
            module.section(&RawSection { id: SectionId::Data.into(), data: &self.wasm[range] });
        }
        Ok(module.finish())
    }

    fn rewriter(&self, index: u32, body: &FunctionBody) -> Result<Rewriter, Unfit> {
        let (mut locals, signature) = (Vec::new(), self.signature(index));
        signature.params().iter().chain(signature.results()).try_for_each(|&ty| integer(ty).map(drop))?;
        for local in body.get_locals_reader()? {
            let (count, ty) = local?;
            locals.push((count, integer(ty)?));
        }
        let scratch = signature.params().len() as u32 + locals.iter().map(|&(count, _)| count).sum::<u32>();
        locals.extend([(3, ValType::I32), (1, ValType::I64)]);
        Ok(Rewriter {
            function: Function::new(locals),
            fuel: self.globals.len() as u32,
            scratch,
            callees: Vec::new(),
        })
    }

    /// What is exported in the place of `inner`.
    fn entry(&self, inner: u32, fuel: u32, fence: usize) -> Function {
        let (mut function, counter) = (Function::new([]), self.globals.len() as u32);
        let mut code = function.instructions();
        for (index, &(ty, value)) in (0..).zip(&self.globals).filter(|(_, (ty, _))| ty.mutable) {
            if ty.val_type == ValType::I64 { code.i64_const(value) } else { code.i32_const(value as i32) }
                .global_set(index);
        }
        code.i32_const(fuel as i32).global_set(counter).i32_const(fence as i32).global_set(counter + 1);
        check_fuel(code.call(inner), counter);
        code.i32_const(FUEL_LEFT as i32).global_get(counter);
        code.i32_store(MemArg { offset: 0, align: 2, memory_index: 0 }).end();
        function
    }
}

/// Makes one function's sealed code.
struct Rewriter {
    function: Function,
    /// The global that counts fuel. The fence is the next.
    fuel: u32,
    /// The first of four locals that hold a write's operands while it is checked: three narrow, and one wide.
    scratch: u32,
    callees: Vec<u32>,
}

impl Rewriter {
    /// Each straight run of instructions pays for itself as it starts. Only loops and calls can go on for long, so
    /// only they look at what is left.
    fn rewrite(&mut self, wasm: &[u8], body: &FunctionBody) -> Result<(), Unfit> {
        use Operator::*;
        let (mut reader, mut operators) = (body.get_operators_reader()?, Vec::new());
        while !reader.eof() {
            let (operator, start) = reader.read_with_offset()?;
            operators.push((operator, &wasm[start..reader.original_position()]));
        }
        check_fuel(&mut self.function.instructions(), self.fuel);
        for run in operators
            .split_inclusive(|(it, _)| matches!(it, Loop { .. } | If { .. } | Else | End | BrIf { .. }))
        {
            let cost: i32 = run.iter().map(|(operator, _)| cost(operator)).sum();
            if cost > 0 {
                self.function
                    .instructions()
                    .global_get(self.fuel)
                    .i32_const(cost)
                    .i32_sub()
                    .global_set(self.fuel);
            }
            for (operator, bytes) in run {
                self.guard(operator)?;
                self.function.raw(bytes.iter().copied());
                if matches!(operator, Loop { .. }) {
                    check_fuel(&mut self.function.instructions(), self.fuel);
                }
            }
        }
        Ok(())
    }

    /// Adds what must come before an instruction.
    fn guard(&mut self, operator: &Operator) -> Result<(), Unfit> {
        use Operator::*;
        let [at, narrow, count, wide] = [0, 1, 2, 3].map(|nth| self.scratch + nth);
        let (value, end) = match *operator {
            I32Store8 { memarg } => (narrow, memarg.offset + 1),
            I32Store16 { memarg } => (narrow, memarg.offset + 2),
            I32Store { memarg } => (narrow, memarg.offset + 4),
            I64Store8 { memarg } => (wide, memarg.offset + 1),
            I64Store16 { memarg } => (wide, memarg.offset + 2),
            I64Store32 { memarg } => (wide, memarg.offset + 4),
            I64Store { memarg } => (wide, memarg.offset + 8),
            MemoryCopy { .. } | MemoryFill { .. } => {
                let code = &mut self.function.instructions();
                code.local_set(count).local_set(narrow).local_tee(at).i64_extend_i32_u();
                check_fence(code.local_get(count).i64_extend_i32_u(), self.fuel + 1);
                code.global_get(self.fuel)
                    .local_get(count)
                    .i32_const(3)
                    .i32_shr_u()
                    .i32_sub()
                    .global_set(self.fuel);
                check_fuel(code, self.fuel);
                code.local_get(at).local_get(narrow).local_get(count);
                return Ok(());
            }
            Call { function_index } => {
                self.callees.push(function_index);
                return Ok(());
            }
            MemoryGrow { .. } | MemoryInit { .. } | DataDrop { .. } => {
                return Err(Unfit::Uses("allocates memory"));
            }
            CallIndirect { .. }
            | RefFunc { .. }
            | RefNull { .. }
            | TableGet { .. }
            | TableSet { .. }
            | TableSize { .. }
            | TableGrow { .. }
            | TableFill { .. }
            | TableCopy { .. }
            | TableInit { .. }
            | ElemDrop { .. } => {
                return Err(Unfit::Uses("calls through a pointer, as closures, traits and formatting do"));
            }
            _ => return Ok(()),
        };
        let code = &mut self.function.instructions();
        check_fence(
            code.local_set(value).local_tee(at).i64_extend_i32_u().i64_const(end as i64),
            self.fuel + 1,
        );
        code.local_get(at).local_get(value);
        Ok(())
    }
}

/// It also refuses loops that lie too deep.
fn count_jumps(body: &FunctionBody) -> Result<usize, Unfit> {
    use Operator::*;
    // For each open block, the loops around what is in it.
    let (mut jumps, mut open) = (0, Vec::new());
    for operator in body.get_operators_reader()? {
        let (operator, loops) = (operator?, open.last().copied().unwrap_or(0));
        at_most("loops inside each other", loops, MOST_NESTED_LOOPS)?;
        match operator {
            Loop { .. } => open.push(loops + 1),
            Block { .. } | If { .. } => open.push(loops),
            End => _ = open.pop(),
            _ => {}
        }
        jumps += match operator {
            Loop { .. } | If { .. } | Br { .. } | BrIf { .. } => 1,
            BrTable { targets } => 1 + targets.len() as usize,
            _ => 0,
        };
    }
    Ok(jumps)
}

fn cost(operator: &Operator) -> i32 {
    use Operator::*;
    match operator {
        Nop | Block { .. } | Loop { .. } | Else | End => 0,
        I32DivS | I32DivU | I32RemS | I32RemU | I64DivS | I64DivU | I64RemS | I64RemU => SLOW,
        Call { .. } | BrTable { .. } => SLOW,
        MemoryCopy { .. } | MemoryFill { .. } => 4 * SLOW,
        _ => 1,
    }
}

fn check_fuel(code: &mut InstructionSink, fuel: u32) {
    code.global_get(fuel).i32_const(0).i32_lt_s().if_(BlockType::Empty).unreachable().end();
}

/// Takes an address and a length from the stack.
fn check_fence(code: &mut InstructionSink, fence: u32) {
    code.i64_add().global_get(fence).i64_extend_i32_u().i64_gt_u();
    code.if_(BlockType::Empty).i32_const(0).global_set(fence).unreachable().end();
}

/// Functions that call each other in a cycle, if any do. How deep a machine's stack lets calls go differs between machines.
fn find_recursion(callees: &[Vec<u32>]) -> Vec<u32> {
    let mut ends = vec![false; callees.len()];
    let is_next = |ends: &[bool], at: usize| !ends[at] && callees[at].iter().all(|&it| ends[it as usize]);
    while let Some(function) = (0..ends.len()).find(|&at| is_next(&ends, at)) {
        ends[function] = true;
    }
    // Each that is left calls another that is, so a walk as long as their number ends in a cycle.
    let first = ends.iter().position(|ends| !ends).map(|it| it as u32);
    let next = |&at: &u32| callees[at as usize].iter().copied().find(|&it| !ends[it as usize]);
    std::iter::successors(first, next).skip(ends.len()).take(ends.len()).collect()
}

fn integer(ty: wasmparser::ValType) -> Result<ValType, Unfit> {
    match ty {
        wasmparser::ValType::I32 => Ok(ValType::I32),
        wasmparser::ValType::I64 => Ok(ValType::I64),
        _ => Err(Unfit::Uses("has a value that is not an integer")),
    }
}

fn constant(expression: &wasmparser::ConstExpr) -> Result<i64, Unfit> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } => Ok(value.into()),
        Operator::I64Const { value } => Ok(value),
        _ => Err(Unfit::Uses("has a global that is not a constant")),
    }
}
