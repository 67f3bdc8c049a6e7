# shellcheck shell=bash
# The tools of the login service's scripts. Source it in the repository's root.
source scripts/lib/tools.sh

require_node
export PATH="$PWD/apps/login/node_modules/.bin:$PATH"
export SPLITPASS_BINARY="${SPLITPASS_BINARY:-${CARGO_TARGET_DIR:-$PWD/target}/debug/splitpass}"
SPLITPASS_LOGIN_BINARY=$(realpath -m "${SPLITPASS_LOGIN_BINARY:-${CARGO_TARGET_DIR:-target}/debug/splitpass-login}")
export SPLITPASS_LOGIN_BINARY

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

# On Debian, puts apache2 on PATH, and sets APACHE_MODULES to its modules, with mod_auth_openidc.
require_apache() {
    grep -qsx ID=debian /etc/os-release || return 0
    install_once apache-openidc unpack_debian_program sbin/apache2 apache2 apache2-bin libapache2-mod-auth-openidc
    export APACHE_MODULES=$tools_directory/apache-openidc/usr/lib/apache2/modules
}

# Provides the browsers, the relying parties and the servers that the tests use.
require_test_tools() {
    require_chromium
    require_firefox
    WEBKIT_DRIVER=$(type -P WebKitWebDriver || true)
    export WEBKIT_DRIVER
    require_python
    require_apache
    require_postgresql
}
