#!/bin/sh
# Builds FOLDER/nordlicht-VERSION-HOST.tar.gz and its checksum. FOLDER defaults to target/dist.
set -eu

root=$(cd "$(dirname "$0")/.." && pwd)
out=${1:-$root/target/dist}
mkdir -p "$out"
out=$(cd "$out" && pwd)
cd "$root"

cargo build --release --locked -p nordlicht
binary=${CARGO_TARGET_DIR:-target}/release/nordlicht
name=nordlicht-$("$binary" --version | cut -d' ' -f2)-$(rustc -vV | sed -n 's/^host: //p')

stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
mkdir "$stage/$name"
strip --strip-debug -o "$stage/$name/nordlicht" "$binary"
git ls-files -z ':(glob)*.md' ':(glob)crates/*/README.md' 'LICENSE-*' docs drills deploy ':!deploy/release.sh' |
    xargs -0 cp --parents -t "$stage/$name"

tar -C "$stage" --sort=name --owner=0 --group=0 --numeric-owner \
    --mtime="@$(git log -1 --format=%ct)" -cf "$stage/$name.tar" "$name"
gzip -9n <"$stage/$name.tar" >"$out/$name.tar.gz"
(cd "$out" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$out/$name.tar.gz"
