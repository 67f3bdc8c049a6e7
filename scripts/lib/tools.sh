# shellcheck shell=bash
# Functions that provide the tools of the build and the tests. None needs root.
# Downloads are kept in $SPLITPASS_TOOLS_DIRECTORY, which all of a user's checkouts share.

tools_directory=${SPLITPASS_TOOLS_DIRECTORY:-${XDG_CACHE_HOME:-$HOME/.cache}/splitpass/tools}

# Usage: install_once NAME COMMAND...
# Unless NAME is installed, runs COMMAND with a new directory's path as its last argument. Then puts
# that directory's bin on PATH. A link marks success, so interrupted and concurrent runs are safe.
install_once() {
    local link=$tools_directory/$1 directory
    if [[ ! -e "$link" ]]; then
        echo "Installing $1 in $tools_directory" >&2
        mkdir -p "$tools_directory"
        directory=$(mktemp -d "$link.XXXXXX")
        "${@:2}" "$directory/files" >&2
        ln -sn "$directory/files" "$link" || rm -rf "$directory"
    fi
    export PATH="$link/bin:$PATH"
}

# Usage: require_crate NAME VERSION [CARGO_INSTALL_OPTION...]
require_crate() {
    install_once "$1-$2" cargo install "$1" --version "$2" --locked --debug --quiet "${@:3}" --root
}

require_cargo_deny() {
    require_crate cargo-deny 0.22.3
}

# Usage: install_from_conda_forge PACKAGE... --prefix DIRECTORY
install_from_conda_forge() {
    micromamba create --yes --quiet --channel conda-forge "$@"
}

# Adds the WebAssembly target to the active Rust toolchain. If rustup is absent or cannot download
# it, the toolchain comes from conda-forge.
require_wasm_target() {
    local target=wasm32-unknown-unknown version=1.96.0
    [[ -d "$(rustc --print target-libdir --target $target)" ]] && return
    [[ ! -e "$tools_directory/rust-$version" ]] && rustup target add $target && return
    install_once "rust-$version" install_from_conda_forge rust=$version rust-std-$target=$version --prefix
}

# The command must have exactly the version of the library.
require_wasm_bindgen() {
    require_crate wasm-bindgen-cli "$(cargo pkgid wasm-bindgen | sed 's/.*@//')" --bin wasm-bindgen
}

# Provides npm, and a version of Node.js that the bundlers support.
require_node() {
    local pattern='^v(20\.(19|2[0-9])|22\.(1[2-9]|[2-9][0-9])|2[3-9]|[3-9][0-9])\.'
    if ! command -v npm >/dev/null || [[ ! "$(node --version 2>/dev/null)" =~ $pattern ]]; then
        install_once nodejs-22.22.3 download_node 22.22.3
    fi
}

# Usage: download_node VERSION DIRECTORY
# Takes conda-forge's build if micromamba is installed, and otherwise the official one.
download_node() {
    if command -v micromamba >/dev/null; then
        install_from_conda_forge "nodejs=$1" --prefix "$2"
        return
    fi
    local platform
    platform=$(uname -sm | tr 'A-Z ' 'a-z-' | sed 's/x86_64/x64/; s/aarch64/arm64/')
    mkdir -p "$2"
    curl --fail --location "${NODEJS_ORG_MIRROR:-https://nodejs.org/dist}/v$1/node-v$1-$platform.tar.gz" |
        tar --extract --gzip --file - --strip-components 1 --directory "$2"
}

# Sets CHROMIUM to a browser: an installed one, Debian's package, or Playwright's download.
# The last needs sdk/node_modules, and the repository's root as the working directory.
require_chromium() {
    CHROMIUM=${CHROMIUM:-$(type -P chromium chromium-browser google-chrome | head -n 1 || true)}
    if [[ -z "$CHROMIUM" ]] && grep -qsx ID=debian /etc/os-release; then
        install_once chromium-shell unpack_debian_program lib/chromium/chromium-headless-shell chromium-{headless-shell,common}
        CHROMIUM=$(type -P chromium-headless-shell)
    elif [[ -z "$CHROMIUM" ]]; then
        sdk/node_modules/.bin/playwright-core install --no-shell chromium
        CHROMIUM=$(cd sdk && node --print 'require("playwright-core").chromium.executablePath()')
    fi
    export CHROMIUM
}

# Provides nginx and HAProxy on Debian. Elsewhere, the tests that need them run if PATH has them.
require_proxies() {
    if ! hash nginx haproxy 2>/dev/null && grep -qsx ID=debian /etc/os-release; then
        install_once proxies unpack_debian_proxies
    fi
}

# Usage: unpack_debian_proxies DIRECTORY
unpack_debian_proxies() {
    local name triplet
    triplet=$(uname -m)-linux-gnu
    unpack_debian_packages "$1" nginx haproxy
    mkdir -p "$1/bin"
    for name in nginx haproxy; do
        printf '#!/bin/sh\nLD_LIBRARY_PATH="%s" exec "%s" "$@"\n' \
            "$1/lib/$triplet:$1/usr/lib/$triplet" "$1/usr/sbin/$name" >"$1/bin/$name"
        chmod +x "$1/bin/$name"
    done
}

# Sets FIREFOX to an installed browser, or else to Debian's package.
require_firefox() {
    FIREFOX=${FIREFOX:-$(type -P firefox-esr firefox | head -n 1 || true)}
    if [[ -z "$FIREFOX" ]]; then
        install_once firefox unpack_debian_program lib/firefox-esr/firefox-esr firefox-esr
        FIREFOX=$(type -P firefox-esr)
    fi
    export FIREFOX
}

# Usage: unpack_debian_program PATH_BELOW_USR PACKAGE [DEPENDENCY...] DIRECTORY
# Writes DIRECTORY/bin/PACKAGE, which runs the program with the unpacked libraries and fonts.
unpack_debian_program() {
    local root=${*: -1} triplet
    triplet=$(uname -m)-linux-gnu
    unpack_debian_packages "$root" "${@:2:$#-2}" fonts-dejavu-core
    echo "<fontconfig><dir>$root/usr/share/fonts</dir><cachedir>$root/cache</cachedir></fontconfig>" >"$root/fonts.conf"
    mkdir -p "$root/bin"
    cat >"$root/bin/$2" <<SCRIPT
#!/bin/sh
export FONTCONFIG_FILE="$root/fonts.conf"
export LD_LIBRARY_PATH="$root/lib/$triplet:$root/usr/lib/$triplet:$root/usr/lib/$triplet/pulseaudio"
exec "$root/usr/$1" "\$@"
SCRIPT
    chmod +x "$root/bin/$2"
}

# Usage: unpack_debian_packages DIRECTORY PACKAGE...
# Unpacks the packages, and those of their dependencies that the system lacks, without installing them.
unpack_debian_packages() {
    local state=$1/apt archive
    local options=(-qq -o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state" -o Debug::NoLocking=true
        -o "APT::Sandbox::User=$(id -un)")
    mkdir -p "$state"/{lists,archives}/partial
    apt-get "${options[@]}" update
    apt-get "${options[@]}" install --download-only --reinstall --no-install-recommends "${@:2}"
    for archive in "$state"/archives/*.deb; do dpkg --extract "$archive" "$1"; done
    rm -rf "$state"
}
