# What ./show, ./test and .ci/run share. It is sourced, from the repository's root.

target=${CARGO_TARGET_DIR:-target}

stop() {
  echo "$1" >&2
  exit 2
}

has() { command -v "$1" >/dev/null; }

is_checkout() { git ls-files --error-unmatch Cargo.toml >/dev/null 2>&1; }

# Whether version $1 is at least version $2.
is_at_least() { [ "$(printf '%s\n' "$1" "$2" | sort -V | head -n 1)" = "$2" ]; }

check_tools() {
  local rust node=20.19
  rust=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)
  [ "$(uname)" = Linux ] || stop "Quayside's server runs on Linux. Use a Linux machine, a virtual one, or WSL 2."
  has cargo || stop "Rust is not installed. Install it from https://rustup.rs, and run this again."
  is_at_least "$(rustc --version | cut -d ' ' -f 2)" "$rust" ||
    stop "Quayside needs Rust $rust or later. Run \`rustup update\`, and then this again."
  has cc || stop "There is no C compiler. Install one (apt-get install build-essential), and run this again."
  has node && has npm && is_at_least "$(node --version | tr -d v)" $node ||
    stop "The pages need Node $node or later, with npm. Install it from https://nodejs.org, and run this again."
}

# Prints the path of the first of these programs that is installed.
find_any() {
  local name
  for name in "$@"; do command -v "$name" && return; done
}

find_chromium() { find_any "${CHROMIUM:-chromium}" chromium-browser google-chrome; }
find_firefox() { find_any "${FIREFOX:-firefox-esr}" firefox; }

needs=()

# Notes that the Debian packages $1 are needed, unless the command $2 succeeds.
need() { eval "$2" >/dev/null 2>&1 || needs+=($1); }

install_needs() {
  [ ${#needs[@]} -gt 0 ] || return 0
  local as_root=() advice="Install what Debian calls these, and run this again: ${needs[*]}"
  has apt-get || stop "$advice"
  [ "$(id -u)" = 0 ] || { has sudo && as_root=(sudo); } || stop "$advice"
  echo "Installing ${needs[*]}."
  "${as_root[@]}" sh -c "apt-get update -q &&
    DEBIAN_FRONTEND=noninteractive apt-get install -qy --no-install-recommends ${needs[*]}" || stop "$advice"
  needs=()
}

# All that the tests need beyond Rust, a C compiler and Node. Python's and Node's own packages go in the build folders.
set_up_tests() {
  need chromium find_chromium
  need firefox-esr find_firefox
  # Firefox draws only on a screen, with Mesa.
  need xvfb 'has Xvfb'
  need 'libegl1 libgl1 libgl1-mesa-dri' 'PATH=$PATH:/sbin ldconfig -p | grep libEGL_mesa'
  need 'mono-mcs mono-runtime' 'has mcs && has mono'
  need buildah 'has buildah'
  need pkgconf 'has pkg-config'
  need curl 'has curl'
  need ca-certificates '[ -s /etc/ssl/certs/ca-certificates.crt ]'
  need python3-venv 'python3 -c "import ensurepip"'
  install_needs
  CHROMIUM=$(find_chromium) && FIREFOX=$(find_firefox) && export CHROMIUM FIREFOX
}

# Pages that are up to date are left alone, as new ones make cargo link the program again.
build_pages() {
  [ web/node_modules/.package-lock.json -nt web/package-lock.json ] || npm --prefix web ci --no-audit --no-fund
  local built=web/dist/pages/venue/index.html
  if [ ! -e $built ] || [ -n "$(find web -name dist -prune -o -name node_modules -prune -o -type f -newer $built -print)" ]; then
    echo "Building the pages."
    npm --prefix web run --silent build
  fi
}

fail() {
  echo "$1" >&2
  exit 1
}

# Says $1 once the command after it succeeds. The limit is there only so that a check that fails also ends.
wait_until() {
  local limit=$((SECONDS + 120))
  until "${@:2}" >/dev/null 2>&1; do
    [ $SECONDS -lt $limit ] || fail "Waited in vain until: $1"
    sleep 1
  done
  echo "ok: $1"
}

free_port() { python3 -c 'import socket; s = socket.socket(); s.bind(("127.0.0.1", 0)); print(s.getsockname()[1])'; }

# Prints the path of program $1. If it is not installed, package $2 from PyPI is put in the build folder.
python_tool() {
  local own=$target/python/bin/$1
  command -v "$1" && return
  [ -x "$own" ] || { python3 -m venv "$target/python" && "$target/python/bin/pip" install --quiet "$2"; } >&2 ||
    stop "Cannot install $2. It needs Python with venv (apt-get install python3-venv)."
  echo "$own"
}
