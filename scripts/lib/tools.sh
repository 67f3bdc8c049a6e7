# shellcheck shell=bash
# Functions that provide the tools of the build and the tests. None needs root.
# Downloads are kept in $SPLITPASS_TOOLS_DIRECTORY, which all of a user's checkouts share.

tools_directory=${SPLITPASS_TOOLS_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/splitpass/tools}

# Usage: install_once NAME COMMAND...
# Runs COMMAND with the new directory $tools_directory/NAME as its last argument, unless it has
# succeeded before. Then puts that directory's bin on PATH.
install_once() {
    local directory=$tools_directory/$1
    if [[ ! -e "$directory/.complete" ]]; then
        mkdir -p "$tools_directory"
        # Concurrent callers take turns. macOS has Perl, but no flock(1).
        {
            perl -e 'flock(STDIN, 2) or die "cannot lock: $!"' <&9
            if [[ ! -e "$directory/.complete" ]]; then
                echo "Installing $1 in $tools_directory"
                rm -rf "$directory"
                "${@:2}" "$directory"
                touch "$directory/.complete"
            fi
        } 9<>"$directory.lock" >&2
    fi
    export PATH="$directory/bin:$PATH"
}

# Usage: require_crate NAME VERSION [CARGO_INSTALL_OPTION...]
require_crate() {
    install_once "$1-$2" cargo install "$1" --version "$2" --locked --debug --quiet "${@:3}" --root
}

# Adds the WebAssembly target to the active Rust toolchain. If rustup is absent or cannot download
# it, the toolchain comes from conda-forge.
require_wasm_target() {
    local target=wasm32-unknown-unknown version=1.96.0
    [[ -d "$(rustc --print target-libdir --target $target)" ]] && return
    rustup target add $target && return
    install_once "rust-$version" micromamba create --yes --quiet --channel conda-forge \
        rust=$version rust-std-$target=$version --prefix
}
