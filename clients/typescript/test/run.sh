#!/usr/bin/env bash
# Packs the client, installs the package in an empty project, and runs the tests there.
set -euo pipefail
cd "$(dirname "$0")/.."
client=$PWD
export KEDGE=${KEDGE:-$client/../../target/debug/kedge}
project=$(mktemp -d)
trap 'rm -rf "$project"' EXIT

npm pack --silent --pack-destination "$project"
cp test/*.js "$project"
cd "$project"
echo '{"type": "module"}' >package.json
npm install --silent --no-audit --prefer-offline ./kedge-*.tgz
sed -n '/^```ts$/,/^```$/{/^```/!p}' "$client/README.md" >readme.ts
"$client/node_modules/.bin/tsc" --strict --skipLibCheck --target es2022 --module nodenext \
    --typeRoots "$client/node_modules/@types" --types node readme.ts
node --test teller.test.js
