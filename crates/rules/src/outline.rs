//! A module's functions as its author knows them: their names, and which calls which. Refusals name a function by
//! these. It also finds what would be sealed without complaint, and then not do what its author meant.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use wasmparser::{ExternalKind, FunctionBody, KnownCustom, Name, Operator, Parser, Payload, TypeRef};

use crate::abi::ME;
use crate::seal::{ENTRIES, Unfit};

/// Compilers make each frame on the stack a multiple of this.
const FRAME_ALIGNMENT: i32 = 16;
/// A refusal names no more of a function's callers.
const MOST_CALLERS: usize = 8;

/// It is made of as much as can be parsed, so the module need not be valid.
#[derive(Default)]
pub struct Outline {
    functions: Vec<Function>,
    exports: Vec<(String, u32)>,
    /// The first value of each global that is a variable of 32 bits.
    variables: BTreeMap<u32, i32>,
    names: BTreeMap<u32, String>,
    global_names: BTreeMap<u32, String>,
}

#[derive(Default)]
struct Function {
    code: Range<usize>,
    has_parameters: bool,
    callees: Vec<u32>,
    /// To memory, or to a global.
    writes: bool,
    globals_read: Vec<u32>,
    /// The globals from which it takes what looks like a frame of a stack.
    frames: Vec<u32>,
}

impl Outline {
    /// `code` is `wasm` without its names.
    pub fn of(code: &[u8], wasm: &[u8]) -> Outline {
        let mut outline = Outline::default();
        let (mut takes_parameters, mut next_body) = (Vec::new(), 0);
        for payload in Parser::new(0).parse_all(code).map_while(Result::ok) {
            match payload {
                Payload::TypeSection(types) => takes_parameters.extend(
                    types.into_iter_err_on_gc_types().map_while(Result::ok).map(|it| !it.params().is_empty()),
                ),
                Payload::ImportSection(imports) => {
                    let imports = imports.into_imports().map_while(Result::ok);
                    next_body = imports.filter(|it| matches!(it.ty, TypeRef::Func(_))).count();
                    outline.functions.resize_with(next_body, Function::default);
                }
                Payload::FunctionSection(signatures) => {
                    outline.functions.extend(signatures.into_iter().map_while(Result::ok).map(|it| {
                        Function {
                            has_parameters: takes_parameters.get(it as usize) == Some(&true),
                            ..Function::default()
                        }
                    }))
                }
                Payload::GlobalSection(globals) => {
                    for (index, global) in (0..).zip(globals.into_iter().map_while(Result::ok)) {
                        if let Ok(Operator::I32Const { value }) =
                            global.init_expr.get_operators_reader().read()
                        {
                            outline.variables.extend(global.ty.mutable.then_some((index, value)));
                        }
                    }
                }
                Payload::ExportSection(exports) => {
                    let functions =
                        exports.into_iter().map_while(Result::ok).filter(|it| it.kind == ExternalKind::Func);
                    outline.exports = functions.map(|it| (it.name.into(), it.index)).collect();
                }
                Payload::CodeSectionEntry(body) => {
                    outline.functions.get_mut(next_body).into_iter().for_each(|it| it.read(&body));
                    next_body += 1;
                }
                _ => {}
            }
        }
        outline.read_names(wasm);
        outline
    }

    fn read_names(&mut self, wasm: &[u8]) {
        self.names = self.exports.iter().map(|(name, function)| (*function, name.clone())).collect();
        for payload in Parser::new(0).parse_all(wasm).map_while(Result::ok) {
            let Payload::CustomSection(section) = payload else { continue };
            let KnownCustom::Name(subsections) = section.as_known() else { continue };
            for subsection in subsections.map_while(Result::ok) {
                let (table, names) = match subsection {
                    Name::Function(names) => (&mut self.names, names),
                    Name::Global(names) => (&mut self.global_names, names),
                    _ => continue,
                };
                table.extend(names.into_iter().map_while(Result::ok).map(|it| (it.index, it.name.into())));
            }
        }
    }

    pub fn name(&self, function: u32) -> String {
        match self.names.get(&function) {
            Some(name) => format!("`{}`", format!("{:#}", rustc_demangle::demangle(name)).escape_debug()),
            None => format!("function {function}"),
        }
    }

    /// Says which function has the flaw, and by which calls `body` or `show` comes to it.
    pub fn blame(&self, function: u32, flaw: Unfit) -> Unfit {
        let callers = self.reach(self.entries());
        let chain = Vec::from_iter(std::iter::successors(Some(function), |it| *callers.get(it)?));
        let mut functions = Vec::from_iter(chain.into_iter().map(|it| self.name(it)));
        if functions.len() > 1 + MOST_CALLERS {
            functions.splice(MOST_CALLERS / 2..functions.len() - MOST_CALLERS / 2, ["others".into()]);
        }
        Unfit::In { flaw: flaw.into(), functions }
    }

    /// Of these, the one that is the most calls away from `body` and `show`.
    pub fn innermost(&self, functions: Vec<u32>) -> Option<u32> {
        let callers = self.reach(self.entries());
        functions
            .into_iter()
            .max_by_key(|&it| std::iter::successors(Some(it), |it| *callers.get(it)?).count())
    }

    /// As [`Outline::blame`], for a flaw at a byte of the code, which may be in no function.
    pub fn blame_at(&self, offset: usize, flaw: Unfit) -> Unfit {
        match self.functions.iter().position(|it| it.code.contains(&offset)) {
            Some(function) => self.blame(function as u32, flaw),
            None => flaw,
        }
    }

    /// Of a valid module. This is no part of sealing, as a module that a log already has must run as it always did.
    pub fn vet(&self) -> Result<(), Unfit> {
        let called = self.reach(self.entries());
        let function = |index: &u32| &self.functions[*index as usize];
        for (name, index) in self.exports.iter().filter(|(_, index)| !called.contains_key(index)) {
            let may_set_up = !function(index).has_parameters || name == "main";
            if may_set_up && self.reach([*index]).keys().any(|it| function(it).writes) {
                return Err(Unfit::SetUp(name.escape_debug().collect()));
            }
        }
        for (&global, &top) in self.variables.iter().filter(|&(_, &top)| top as u32 > ME as u32) {
            let uses_as_a_stack = |it: &Function| match self.global_names.get(&global) {
                Some(name) => name.ends_with("__stack_pointer") && it.globals_read.contains(&global),
                None => top % FRAME_ALIGNMENT == 0 && it.frames.contains(&global),
            };
            if let Some(&user) = called.keys().find(|it| uses_as_a_stack(function(it))) {
                return Err(self.blame(user, Unfit::Stack(top as u32)));
            }
        }
        Ok(())
    }

    fn entries(&self) -> impl Iterator<Item = u32> {
        let is_entry = |name: &str| ENTRIES.iter().any(|(entry, ..)| *entry == name);
        self.exports.iter().filter(move |(name, _)| is_entry(name)).map(|&(_, function)| function)
    }

    /// These functions and all that they call, each with its caller on the shortest way there.
    fn reach(&self, from: impl IntoIterator<Item = u32>) -> BTreeMap<u32, Option<u32>> {
        let mut callers = BTreeMap::from_iter(from.into_iter().map(|it| (it, None)));
        let mut queue = VecDeque::from_iter(callers.keys().copied());
        while let Some(caller) = queue.pop_front() {
            for &callee in self.functions.get(caller as usize).into_iter().flat_map(|it| &it.callees) {
                callers.entry(callee).or_insert_with(|| {
                    queue.push_back(callee);
                    Some(caller)
                });
            }
        }
        callers
    }
}

impl Function {
    fn read(&mut self, body: &FunctionBody) {
        use Operator::*;
        self.code = body.range();
        let operators = body.get_operators_reader().into_iter().flatten().map_while(Result::ok);
        // Code that is not optimised passes every value through a local variable.
        let operators = Vec::from_iter(
            operators.filter(|it| !matches!(it, LocalGet { .. } | LocalSet { .. } | LocalTee { .. })),
        );
        for operator in &operators {
            match *operator {
                Call { function_index } => self.callees.push(function_index),
                GlobalGet { global_index } => self.globals_read.push(global_index),
                GlobalSet { .. } | MemoryCopy { .. } | MemoryFill { .. } => self.writes = true,
                I32Store { .. } | I32Store8 { .. } | I32Store16 { .. } => self.writes = true,
                I64Store { .. } | I64Store8 { .. } | I64Store16 { .. } | I64Store32 { .. } => {
                    self.writes = true
                }
                _ => {}
            }
        }
        for three in operators.windows(3) {
            let (global, bytes) = match *three {
                [GlobalGet { global_index }, I32Const { value }, I32Sub] => (global_index, value),
                [GlobalGet { global_index }, I32Const { value }, I32Add] => {
                    (global_index, value.wrapping_neg())
                }
                _ => continue,
            };
            self.frames.extend((bytes > 0 && bytes % FRAME_ALIGNMENT == 0).then_some(global));
        }
    }
}
