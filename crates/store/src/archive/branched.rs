//! Shows one line of a store's branches as if it were the whole store. So no reader of history knows of branches.

use std::fmt;
use std::sync::{Arc, Mutex};

use futures_core::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use quayside_history::{BranchId, Line};
use quayside_world::Tick;

use super::Claim;

pub(super) const BRANCHES: &str = "branches";

/// Which branch of a line a folder's files are in.
#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// The one that holds the tick that the file is named for.
    ByTick,
    Tip,
}

impl Rule {
    /// None for what belongs to the whole store.
    fn of(name: &Path) -> Option<Rule> {
        match name.parts().next()?.as_ref() {
            "segments" | "checkpoints" | "openings" | "inputs" => Some(Rule::ByTick),
            "doubles" | "manifests" => Some(Rule::Tip),
            _ => None,
        }
    }
}

pub(super) fn in_branch(branch: BranchId, name: &Path) -> Path {
    match branch {
        BranchId::ROOT => name.clone(),
        _ => Path::from_iter([BRANCHES, &branch.to_string()]).parts().chain(name.parts()).collect(),
    }
}

fn holder_of(line: &Line, name: &Path) -> BranchId {
    let tick = name.filename().and_then(|it| it.split('.').next()?.parse().ok());
    tick.filter(|_| Rule::of(name) == Some(Rule::ByTick))
        .map_or(line.tip(), |tick| line.holder_of(Tick(tick)))
}

/// None if it is not in that branch.
fn without_prefix(branch: BranchId, file: ObjectMeta) -> Option<ObjectMeta> {
    let location = file.location.prefix_match(&in_branch(branch, &Path::default()))?.collect();
    Some(ObjectMeta { location, ..file })
}

#[derive(Clone, Debug)]
pub(super) struct Branched {
    pub whole: Arc<dyn ObjectStore>,
    /// The live one, unless another is set. That is looked up at the first use.
    line: Arc<Mutex<Option<Line>>>,
}

impl Branched {
    pub fn new(whole: Arc<dyn ObjectStore>) -> Branched {
        Branched { whole, line: Arc::default() }
    }

    pub fn set(&self, line: Line) {
        *self.line.lock().expect("no holder panics") = Some(line);
    }

    pub async fn line(&self) -> Result<Line> {
        let known = self.line.lock().expect("no holder panics").clone();
        match known {
            Some(line) => Ok(line),
            None => self.live().await.inspect(|line| self.set(line.clone())),
        }
    }

    /// A store that has no branches can be read without its last claim. But if that names a branch, it has lost them.
    async fn live(&self) -> Result<Line> {
        let error = match self.claimed().await {
            Ok(line) => return Ok(line),
            Err(error) => error,
        };
        let branches = self.whole.list_with_delimiter(Some(&BRANCHES.into())).await?;
        if branches.objects.is_empty() && branches.common_prefixes.is_empty() {
            Ok(Line::default())
        } else {
            Err(error)
        }
    }

    async fn claimed(&self) -> Result<Line> {
        let claims = self.whole.list_with_delimiter(Some(&Claim::FOLDER.into())).await?.objects;
        let numbered =
            claims.into_iter().filter_map(|it| Some((Claim::number_in(&it.location)?, it.location)));
        let Some((_, name)) = numbered.max() else { return Ok(Line::default()) };
        let bytes = self.whole.get_opts(&name, GetOptions::default()).await?.bytes().await?;
        super::sealed::read(&bytes).map(|claim: Claim| claim.pointer.line).map_err(|error| {
            let why = format!(
                "cannot read {name}, which says which branch is live ({error}); run `quayside claim`"
            );
            Error::Generic { store: "history", source: why.into() }
        })
    }

    async fn place(&self, name: &Path) -> Result<(BranchId, Path)> {
        let holder =
            if Rule::of(name).is_some() { holder_of(&self.line().await?, name) } else { BranchId::ROOT };
        Ok((holder, in_branch(holder, name)))
    }
}

#[async_trait::async_trait]
impl ObjectStore for Branched {
    async fn put_opts(&self, name: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        self.whole.put_opts(&self.place(name).await?.1, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        name: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.whole.put_multipart_opts(&self.place(name).await?.1, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.whole.copy_opts(&self.place(from).await?.1, &self.place(to).await?.1, options).await
    }

    async fn get_opts(&self, name: &Path, options: GetOptions) -> Result<GetResult> {
        self.whole.get_opts(&self.place(name).await?.1, options).await
    }

    fn delete_stream(&self, names: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let placed = names.and_then(move |name| {
            let this = this.clone();
            async move { Ok(this.place(&name).await?.1) }
        });
        self.whole.delete_stream(placed.boxed())
    }

    /// Every branch's files, by their full names.
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.whole.list(prefix)
    }

    /// Only as far as the branch goes in which `offset` lies.
    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix, offset) = (self.clone(), prefix.cloned(), offset.clone());
        let listed = async move {
            let (holder, offset) = this.place(&offset).await?;
            let prefix = (holder != BranchId::ROOT)
                .then(|| in_branch(holder, &prefix.clone().unwrap_or_default()))
                .or(prefix);
            let files = this.whole.list_with_offset(prefix.as_ref(), &offset);
            Ok::<_, Error>(
                files.try_filter_map(move |file| std::future::ready(Ok(without_prefix(holder, file)))),
            )
        };
        stream::once(listed).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, folder: Option<&Path>) -> Result<ListResult> {
        let Some((folder, rule)) = folder.and_then(|it| Some((it, Rule::of(it)?))) else {
            return self.whole.list_with_delimiter(folder).await;
        };
        let (line, mut objects) = (self.line().await?, Vec::new());
        for branch in line.branches().filter(|&it| rule != Rule::Tip || it == line.tip()) {
            let files = self.whole.list_with_delimiter(Some(&in_branch(branch, folder))).await?.objects;
            let files = files.into_iter().filter_map(|file| without_prefix(branch, file));
            objects.extend(files.filter(|file| holder_of(&line, &file.location) == branch));
        }
        Ok(ListResult { objects, common_prefixes: Vec::new(), extensions: Default::default() })
    }
}

impl fmt::Display for Branched {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.whole.fmt(f)
    }
}
