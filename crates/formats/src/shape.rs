//! Types as data: all that is needed to read their postcard, and the text in which that is kept.

use std::collections::BTreeMap;
use std::fmt;
use std::iter::Peekable;

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Shape {
    #[default]
    Unit,
    Plain(Plain),
    /// The memory of any number of values of this size.
    Bytes(usize),
    Option(Box<Shape>),
    List(Box<Shape>),
    Map(Box<Shape>, Box<Shape>),
    Tuple(Vec<Shape>),
    Struct(Vec<(String, Shape)>),
    Enum(Vec<(String, Shape)>),
    Named(String),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Plain {
    Bool,
    U8,
    U16,
    U32,
    U64,
    I8,
    I16,
    I32,
    I64,
    F32,
    F64,
    String,
}

const PLAIN: [(&str, Plain); 12] = [
    ("bool", Plain::Bool),
    ("u8", Plain::U8),
    ("u16", Plain::U16),
    ("u32", Plain::U32),
    ("u64", Plain::U64),
    ("i8", Plain::I8),
    ("i16", Plain::I16),
    ("i32", Plain::I32),
    ("i64", Plain::I64),
    ("f32", Plain::F32),
    ("f64", Plain::F64),
    ("string", Plain::String),
];

/// The records of one format, whose names are in lower case, and every type in them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Shapes(pub BTreeMap<String, Shape>);

impl Shapes {
    /// The text is part of the program, so a mistake in it is a panic.
    pub fn parse(text: &str) -> Shapes {
        let is_word = |it: char| it.is_alphanumeric() || it == '_';
        let pieces = text.split_inclusive(|it| !is_word(it));
        let tokens = pieces
            .flat_map(|it| <[&str; 2]>::from(it.split_at(it.trim_end_matches(|it| !is_word(it)).len())));
        let mut tokens = Tokens(tokens.filter(|it| !["", ","].contains(&it.trim())).peekable());
        let mut shapes = Shapes::default();
        while let Some(name) = tokens.0.next() {
            tokens.expect("=");
            shapes.0.insert(name.into(), tokens.shape());
        }
        shapes
    }
}

struct Tokens<I: Iterator>(Peekable<I>);

impl<'a, I: Iterator<Item = &'a str>> Tokens<I> {
    fn next(&mut self) -> &'a str {
        self.0.next().expect("the shapes end too soon")
    }

    fn expect(&mut self, token: &str) {
        assert_eq!(self.next(), token, "in a file of shapes");
    }

    fn number(&mut self) -> usize {
        self.next().parse().expect("a size is a number")
    }

    fn until<T>(&mut self, end: &str, mut item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        std::iter::from_fn(|| self.0.next_if(|&it| it == end).is_none().then(|| item(self))).collect()
    }

    fn in_angles(&mut self, inner: impl FnOnce(&mut Self) -> Shape) -> Shape {
        self.expect("<");
        let shape = inner(self);
        self.expect(">");
        shape
    }

    fn members(&mut self) -> Vec<(String, Shape)> {
        self.expect("{");
        self.until("}", |tokens| {
            let name = tokens.next().into();
            (name, tokens.0.next_if_eq(&":").map_or(Shape::Unit, |_| tokens.shape()))
        })
    }

    fn shape(&mut self) -> Shape {
        match self.next() {
            "unit" => Shape::Unit,
            "bytes" => self.in_angles(|it| Shape::Bytes(it.number())),
            "option" => self.in_angles(|it| Shape::Option(it.shape().into())),
            "list" => self.in_angles(|it| Shape::List(it.shape().into())),
            "map" => self.in_angles(|it| Shape::Map(it.shape().into(), it.shape().into())),
            "struct" => Shape::Struct(self.members()),
            "enum" => Shape::Enum(self.members()),
            "(" => Shape::Tuple(self.until(")", Self::shape)),
            "[" => {
                let item = self.shape();
                self.expect(";");
                let items = vec![item; self.number()];
                self.expect("]");
                Shape::Tuple(items)
            }
            name => PLAIN
                .iter()
                .find(|it| it.0 == name)
                .map_or(Shape::Named(name.into()), |it| Shape::Plain(it.1)),
        }
    }
}

impl fmt::Display for Shapes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(name, shape)| writeln!(f, "{name} = {shape:#}"))
    }
}

/// With `#`, each member has a line, so that changes to different ones merge.
impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let member = |(name, shape): &(String, Shape)| match shape {
            Shape::Unit => name.clone(),
            _ => format!("{name}: {shape}"),
        };
        match self {
            Shape::Unit => write!(f, "unit"),
            Shape::Plain(plain) => {
                f.write_str(PLAIN.iter().find(|it| it.1 == *plain).expect("all are listed").0)
            }
            Shape::Bytes(size) => write!(f, "bytes<{size}>"),
            Shape::Option(held) => write!(f, "option<{held}>"),
            Shape::List(item) => write!(f, "list<{item}>"),
            Shape::Map(key, value) => write!(f, "map<{key}, {value}>"),
            Shape::Tuple(items) if items.len() > 2 && items.iter().all(|it| *it == items[0]) => {
                write!(f, "[{}; {}]", items[0], items.len())
            }
            Shape::Tuple(items) => {
                write!(f, "({})", Vec::from_iter(items.iter().map(Shape::to_string)).join(", "))
            }
            Shape::Struct(members) | Shape::Enum(members) => {
                let kind = if matches!(self, Shape::Struct(_)) { "struct" } else { "enum" };
                let members = Vec::from_iter(members.iter().map(member));
                match f.alternate() {
                    true => write!(f, "{kind} {{\n    {}\n}}", members.join("\n    ")),
                    false => write!(f, "{kind} {{ {} }}", members.join(", ")),
                }
            }
            Shape::Named(name) => f.write_str(name),
        }
    }
}
