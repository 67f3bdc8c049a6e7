# shellcheck shell=bash
# The tools of the login service's scripts. Source it in the repository's root.
source scripts/lib/tools.sh

require_node
export PATH="$PWD/apps/login/node_modules/.bin:$PATH"
export SPLITPASS_BINARY="${SPLITPASS_BINARY:-${CARGO_TARGET_DIR:-$PWD/target}/debug/splitpass}"

require_node_modules() (
    cd apps/login || exit
    [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --include=dev
)

# Puts a Python with the example's requirements and linters on PATH.
require_python() {
    local digest
    digest=$(cat apps/login/example/requirements*.txt | cksum | cut -d ' ' -f 1)
    install_once "login-python-$digest" create_python_environment
}

create_python_environment() {
    if python3 -c 'import ensurepip, sys; assert sys.version_info >= (3, 10)' 2>/dev/null; then
        python3 -m venv "$1"
    else
        install_from_conda_forge python=3.12 pip --prefix "$1"
    fi
    "$1/bin/python" -m pip install --quiet --disable-pip-version-check \
        --requirement=apps/login/example/requirements{,-lint}.txt
}

# Puts PostgreSQL's server programs on PATH: installed ones, or conda-forge's, or Debian's.
require_postgresql() {
    local directory
    for directory in /usr/lib/postgresql/*/bin; do PATH=$PATH:$directory; done
    command -v postgres >/dev/null && return
    # PostgreSQL refuses to run as root, and no other user can read root's cache.
    [[ $EUID -ne 0 ]] || local tools_directory=/var/cache/splitpass/tools
    install_once postgresql download_postgresql
}

download_postgresql() {
    local program
    chmod a+rx "$(dirname "$1")"
    if command -v micromamba >/dev/null; then
        install_from_conda_forge postgresql --prefix "$1"
        return
    fi
    unpack_debian_packages "$1" "$(apt-cache depends postgresql | grep -om 1 'postgresql-[0-9]\+')"
    mkdir -p "$1/bin"
    for program in "$1"/usr/lib/postgresql/*/bin/{initdb,postgres}; do
        printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$@"\n' \
            "$1/usr/lib/$(uname -m)-linux-gnu" "$program" >"$1/bin/${program##*/}"
    done
    chmod +x "$1"/bin/{initdb,postgres}
}

# Sets FAKETIME_LIBRARY to libfaketime, which shifts the server's clock: an installed one, or Debian's.
require_faketime() {
    local path
    path=usr/lib/$(uname -m)-linux-gnu/faketime/libfaketimeMT.so.1
    export FAKETIME_LIBRARY=${FAKETIME_LIBRARY:-/$path}
    [[ -e $FAKETIME_LIBRARY ]] && return
    install_once faketime download_faketime
    FAKETIME_LIBRARY=$tools_directory/faketime/$path
}

download_faketime() {
    unpack_debian_packages "$1" libfaketime
}

# Builds crates/splitpass-login-wasm into apps/login/generated.
build_parsers_module() {
    local directory="${CARGO_TARGET_DIR:-$PWD/target}/rows" target=wasm32-unknown-unknown
    require_wasm_target
    require_wasm_bindgen
    cargo build --package splitpass-login-wasm --profile wasm --target $target --target-dir "$directory"
    wasm-bindgen --target web --out-name parsers --out-dir apps/login/generated "$directory/$target/wasm/splitpass_login_wasm.wasm"
}
