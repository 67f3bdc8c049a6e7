# shellcheck shell=bash
# The tools of bindings/build and bindings/test. Source scripts/lib/tools.sh first.

# Usage: create_python_environment DIRECTORY
create_python_environment() {
    python3 -m venv "$1"
    "$1/bin/pip" install --quiet maturin==1.17.3 mypy==2.5.0 ruff==0.17.9
}

# Puts maturin, mypy and ruff on PATH.
require_python_tools() {
    install_once binding-python-tools create_python_environment
}

# Puts kotlinc and a JDK on PATH, and sets JNA_JAR and KOTLIN_JAR.
require_jvm_tools() {
    if ! command -v kotlinc >/dev/null; then
        install_once kotlin-2.3.20 install_from_conda_forge kotlin=2.3.20 --prefix
        # The wrapper in bin works only in an activated environment.
        # shellcheck disable=SC2154 # Set by scripts/lib/tools.sh.
        PATH=$tools_directory/kotlin-2.3.20/libexec/kotlin/bin:$PATH
    fi
    KOTLIN_JAR=$(dirname "$(realpath "$(command -v kotlinc)")")/../lib/kotlin-stdlib.jar
    if [[ -z "${JNA_JAR:-}" ]]; then
        install_once jna unpack_jna
        JNA_JAR=$tools_directory/jna/usr/share/java/jna.jar
        # Debian keeps JNA's native part outside the archive.
        JAVA_TOOL_OPTIONS="-Djna.nosys=false -Djna.boot.library.name=jnidispatch.system"
        JAVA_TOOL_OPTIONS+=" -Djava.library.path=$tools_directory/jna/usr/lib/$(uname -m)-linux-gnu/jni"
        export JAVA_TOOL_OPTIONS
    fi
    export JNA_JAR KOTLIN_JAR
}

unpack_jna() {
    unpack_debian_packages "$1" libjna-java libjna-jni
}
