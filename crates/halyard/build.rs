//! Lays the program out so that its code can be [mapped in huge pages](src/huge_pages.rs).

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    if std::env::var("CARGO_CFG_TARGET_OS").is_ok_and(|os| os == "linux") {
        println!("cargo::rustc-link-arg-bins=-Wl,-z,max-page-size={}", 2 << 20);
    }
}
