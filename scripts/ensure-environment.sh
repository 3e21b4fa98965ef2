#!/usr/bin/env bash
# Usage: ensure-environment.sh PREFIX PACKAGE_LIST
#
# Installs the conda-forge packages of PACKAGE_LIST into the environment at PREFIX. An environment
# that already satisfies the list is left untouched, and no package manager runs.
set -euo pipefail

prefix=$1
mapfile -t packages < <(grep -Ev '^(#|$)' "$2")

is_satisfied() {
  local package
  for package in "${packages[@]}"; do
    compgen -G "$prefix/conda-meta/${package/=/-}[.-]*.json" > /dev/null || return 1
  done
}

is_satisfied && exit

# The package managers share one download cache, so concurrent installations take turns.
exec 9< "${BASH_SOURCE[0]}"
flock 9
is_satisfied && exit

# `micromamba shell init` and `conda init` define shell functions, and export these variables.
package_manager=$(type -P micromamba "${MAMBA_EXE:-}" mamba conda "${CONDA_EXE:-}" | head -n 1 || true)
if [[ -z $package_manager ]]; then
  echo "error: cannot set up $prefix: none of micromamba, mamba and conda is in PATH" >&2
  exit 1
fi

if [[ -d $prefix/conda-meta ]]; then action=install; else action=create; fi
echo "Installing the packages of $2 into $prefix"
"$package_manager" "$action" --yes --quiet --prefix "$prefix" \
  --override-channels --channel conda-forge "${packages[@]}"
