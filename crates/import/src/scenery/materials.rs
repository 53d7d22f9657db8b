//! What the page uses of a material: its base colour, and the picture on that.

use std::collections::BTreeMap;

use imagesize::ImageType;
use serde::Deserialize;
use serde_json::{Value, json};

use super::document::Document;
use crate::file::{File, index};

const TRANSFORM: &str = "KHR_texture_transform";

#[derive(Default)]
pub struct Materials {
    /// By their index in the file, and whether they may have their texture.
    materials: BTreeMap<(usize, bool), usize>,
    images: BTreeMap<usize, Result<usize, String>>,
}

/// Which set of them a material's texture goes by, if it has one.
pub fn texture_coordinates(file: &File, material: usize) -> Option<u32> {
    let (_, texture) = base_colour(file, material);
    let set = index(&texture["extensions"][TRANSFORM]["texCoord"]).or(index(&texture["texCoord"]));
    texture.is_object().then(|| set.unwrap_or(0) as u32)
}

/// The factor and the texture.
fn base_colour<'a>(file: &'a File, material: usize) -> (&'a Value, &'a Value) {
    let material = &file.json["materials"][material];
    let metallic = &material["pbrMetallicRoughness"];
    match material["extensions"].get("KHR_materials_pbrSpecularGlossiness") {
        Some(glossy) => (&glossy["diffuseFactor"], &glossy["diffuseTexture"]),
        None => (&metallic["baseColorFactor"], &metallic["baseColorTexture"]),
    }
}

impl Materials {
    pub fn write(
        &mut self,
        file: &File,
        material: usize,
        is_mapped: bool,
        document: &mut Document,
        losses: &mut Vec<String>,
    ) -> usize {
        if let Some(&known) = self.materials.get(&(material, is_mapped)) {
            return known;
        }
        let (factor, texture) = base_colour(file, material);
        let mut colour = json!({ "baseColorFactor": <[f64; 4]>::deserialize(factor).unwrap_or([1.0; 4]), "metallicFactor": 0 });
        match is_mapped.then(|| self.texture(file, texture, document)) {
            Some(Ok(texture)) => colour["baseColorTexture"] = texture,
            Some(Err(why)) => losses.push(format!("is drawn without its texture: {why}")),
            None => {}
        }
        let written =
            document.add("materials", json!({ "pbrMetallicRoughness": colour, "doubleSided": true }));
        self.materials.insert((material, is_mapped), written);
        written
    }

    fn texture(&mut self, file: &File, used: &Value, document: &mut Document) -> Result<Value, String> {
        let texture = file.item("textures", &used["index"]);
        let extensions = texture["extensions"].as_object().into_iter().flat_map(|it| it.values());
        let sources = [texture].into_iter().chain(extensions).filter_map(|it| index(&it["source"]));
        let mut source = Err("its picture is not there".to_owned());
        for nth in sources {
            source = source
                .or_else(|_| self.images.entry(nth).or_insert_with(|| image(file, nth, document)).clone());
        }
        let mut written = json!({ "source": source? });
        if let sampler @ Value::Object(_) = file.item("samplers", &texture["sampler"]) {
            written["sampler"] = document.add("samplers", sampler.clone()).into();
        }
        let mut written = json!({ "index": document.add("textures", written) });
        if let Some(mut transform) = used["extensions"][TRANSFORM].as_object().cloned() {
            transform.remove("texCoord");
            document.extend(&mut written, TRANSFORM, transform.into());
        }
        Ok(written)
    }
}

fn image(file: &File, nth: usize, document: &mut Document) -> Result<usize, String> {
    let (image, fetched) = (&file.json["images"][nth], &mut None);
    let (source, bytes) = match image["uri"].as_str() {
        Some(uri) => {
            let source = &*fetched.insert(file.sources.fetch(uri)?);
            (source, &source.bytes[..])
        }
        None => file.view(index(&image["bufferView"]).ok_or("its picture is not there")?)?,
    };
    source.check_public()?;
    let kind = match imagesize::image_type(bytes) {
        Ok(ImageType::Png) => "image/png",
        Ok(ImageType::Jpeg) => "image/jpeg",
        Ok(ImageType::Webp) => "image/webp",
        _ => return Err("the page shows PNG, JPEG and WebP pictures, and not KTX2 or any other kind".into()),
    };
    let view = document.view(bytes);
    Ok(document.add("images", json!({ "bufferView": view, "mimeType": kind })))
}
