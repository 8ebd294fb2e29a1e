//! `json!` parses what it is given and panics if that fails, which it can for stored JSON. So no function
//! of the server has both `json!` and raw JSON in hand. It uses `object!` or a struct instead.

use std::{fs, path::Path};

const PARSING: [&str; 2] = ["json!", "to_value("];
const RAW: [&str; 6] = ["to_raw()", "Raw::from", "Raw<", "RawValue", "render_event", "render_in("];

/// The names of the functions that break the rule. Raw JSON may come from another in the same file.
fn offenders(source: &str) -> Vec<&str> {
    let code = source.split("#[cfg(test)]\nmod ").next().unwrap_or_default();
    let functions = code.split("fn ").skip(1).filter_map(|text| {
        let (name, rest) = text.split_at(text.find(['(', '<'])?);
        Some((name, rest.split("\n}").next()?))
    });
    let has_any = |text: &str, words: &[&str]| words.iter().any(|word| text.contains(word));
    let gives_raw = |text: &str| {
        let signature = text.split('{').next().unwrap_or_default();
        signature.split_once("->").is_some_and(|(_, returned)| has_any(returned, &RAW))
    };
    let sources = functions.clone().filter(|(_, text)| gives_raw(text));
    let calls = Vec::from_iter(sources.map(|(name, _)| format!(" {name}(")));
    let has_raw = |text: &str| has_any(text, &RAW) || calls.iter().any(|it| text.contains(it));
    functions.filter(|(_, text)| has_any(text, &PARSING) && has_raw(text)).map(|it| it.0).collect()
}

fn search(path: &Path, found: &mut Vec<String>) {
    let name = path.file_stem().and_then(|it| it.to_str()).unwrap_or_default();
    if ["tests", "testing", "examples", "benches", "sim", "check"].contains(&name) {
        return;
    }
    if let Ok(entries) = fs::read_dir(path) {
        entries.for_each(|entry| search(&entry.unwrap().path(), found));
    } else if path.extension().is_some_and(|it| it == "rs") {
        let source = fs::read_to_string(path).unwrap();
        found.extend(offenders(&source).iter().map(|it| format!("{it} in {}", path.display())));
    }
}

#[test]
fn stored_json_stays_out_of_the_json_macro() {
    let direct = "fn get() -> Value { json!([data.to_raw()]) }\nfn plain() -> Value { json!(1) }";
    let indirect = "fn page() -> Vec<Raw<()>> {\n}\nfn get() { let all = page(); json!(all) }";
    assert_eq!([direct, indirect].map(offenders), [["get"]; 2]);

    let mut found = Vec::new();
    search(Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap(), &mut found);
    assert!(found.is_empty(), "these have raw JSON beside `json!`: {found:#?}");
}
