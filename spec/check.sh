#!/usr/bin/env bash
# Model-checks the given models, or all beside this script, on every core. The protocol must hold,
# each mutant must violate a property, and each witness must be reachable. Needs spin and a C
# compiler. SPIN_FLAGS can raise a model's bounds, as in SPIN_FLAGS=-DMAX_GENERATION=9.
set -euo pipefail

check_variant() {
  local model="$1" variant="$2" expected_error_count=1 optimization=-O1 output
  if [[ $variant == PROTOCOL ]]; then expected_error_count=0 optimization=-O2; fi
  cd "$(mktemp -d -p "$work_directory")"
  # shellcheck disable=SC2086 # SPIN_FLAGS is a list.
  spin -D"$variant" ${SPIN_FLAGS:-} -a "$model"
  "${CC:-cc}" "$optimization" -w -DSAFETY -DCOLLAPSE -DMEMLIM=10000 -o pan pan.c
  output="$(./pan -E -m1000000 -w24)"
  echo "$(basename "$model") $variant: $(grep -o 'errors: [0-9]*' <<<"$output")," \
    "$(grep -o '[0-9e+.]* states, stored' <<<"$output"), ${SECONDS} s"
  if grep -qE 'depth too small|MEMLIM|out of memory' <<<"$output"; then
    echo "FAILED: $model $variant: the search is incomplete" >&2
    return 1
  fi
  if ! grep -q "errors: $expected_error_count" <<<"$output" ||
    { ((expected_error_count > 0)) && ! grep -q 'assertion violated [^-]' <<<"$output"; }; then
    echo "FAILED: $model $variant: expected $expected_error_count violated assertions" >&2
    return 1
  fi
}

# The exhaustive searches take longest, so they start first.
list_variants() {
  printf '%s\0PROTOCOL\0' "$@"
  for model in "$@"; do
    for variant in $(grep -oE '(MUTANT|WITNESS)_[A-Z_]+' "$model" | sort -u); do
      printf '%s\0%s\0' "$model" "$variant"
    done
  done
}

if (($# == 0)); then set -- "$(dirname "$0")"/*.pml; fi
mapfile -t models < <(readlink -f "$@")
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
export work_directory
export -f check_variant
list_variants "${models[@]}" |
  xargs -0 -n 2 -P "$(nproc)" bash -euo pipefail -c 'check_variant "$@"' check_variant
