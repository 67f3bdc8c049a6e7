//! Test attributes that add `#[ignore]` on a machine that cannot run the test.
//!
//! Rust's test harness cannot skip a test that has started, and one that returns early counts as
//! passed. These attributes therefore examine the machine that compiles the test. They go before
//! `#[test]`.

use std::path::PathBuf;

use proc_macro::{Literal, TokenStream, TokenTree};

const VECTORS_VARIABLE: &str = "SPLITPASS_VECTORS_DIRECTORY";

/// Skips the test unless the processor supports AVX-512 IFMA.
#[proc_macro_attribute]
pub fn requires_ifma(_: TokenStream, test: TokenStream) -> TokenStream {
    #[cfg(target_arch = "x86_64")]
    let is_supported = is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    let is_supported = false;
    skip_unless(is_supported, "the processor does not support AVX-512 IFMA", test)
}

/// Skips the test unless the processor supports AVX2 and FMA.
#[proc_macro_attribute]
pub fn requires_avx2(_: TokenStream, test: TokenStream) -> TokenStream {
    #[cfg(target_arch = "x86_64")]
    let is_supported = is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma");
    #[cfg(not(target_arch = "x86_64"))]
    let is_supported = false;
    skip_unless(is_supported, "the processor does not support AVX2 and FMA", test)
}

/// Skips the test unless a directory in `PATH` has the program that the string literal names.
#[proc_macro_attribute]
pub fn requires_program(name: TokenStream, test: TokenStream) -> TokenStream {
    let (name, path) = (name.to_string(), std::env::var_os("PATH").unwrap_or_default());
    let name = name.trim_matches('"');
    let is_present = std::env::split_paths(&path).any(|directory| directory.join(name).exists());
    skip_unless(is_present, &format!("{name} is not in PATH"), test)
}

/// Skips the test unless the directory of the RFC vectors is configured or the default one exists.
#[proc_macro_attribute]
pub fn requires_vectors(_: TokenStream, test: TokenStream) -> TokenStream {
    let is_present = std::env::var_os(VECTORS_VARIABLE).is_some() || locate_vectors().exists();
    // `option_env!` makes Cargo compile the test again when the variable changes.
    let mut tokens =
        parse_tokens(&format!("const _: Option<&str> = option_env!({VECTORS_VARIABLE:?});"));
    let reason = format!("the RFC vectors are absent; set {VECTORS_VARIABLE}");
    tokens.extend(skip_unless(is_present, &reason, test));
    tokens
}

/// Expands to the path of the RFC vectors' directory, as a string literal.
#[proc_macro]
pub fn get_vectors_directory(_: TokenStream) -> TokenStream {
    TokenTree::from(Literal::string(&locate_vectors().to_string_lossy())).into()
}

fn locate_vectors() -> PathBuf {
    let default = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../../shared/vectors");
    std::env::var_os(VECTORS_VARIABLE).map_or(default, PathBuf::from)
}

fn skip_unless(can_run: bool, reason: &str, test: TokenStream) -> TokenStream {
    if can_run {
        return test;
    }
    parse_tokens(&format!("#[ignore = {reason:?}]")).into_iter().chain(test).collect()
}

fn parse_tokens(source: &str) -> TokenStream {
    source.parse().expect("the source is valid Rust")
}
