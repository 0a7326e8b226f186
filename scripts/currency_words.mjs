// Prints the currencies' codes, and those of their symbols that are letters, from Node's copy of the Unicode CLDR.
//
//     node scripts/currency_words.mjs >crates/cli/src/saved/currencies.txt

const letters = [..."abcdefghijklmnopqrstuvwxyz"];
const codes = letters.flatMap((first) => letters.map((second) => first + second));
const currencies = Intl.supportedValuesOf("currency");

const words = new Set(currencies);
for (const locale of Intl.NumberFormat.supportedLocalesOf(codes)) {
  for (const currency of currencies) {
    for (const currencyDisplay of ["symbol", "narrowSymbol"]) {
      const format = new Intl.NumberFormat(locale, { style: "currency", currency, currencyDisplay });
      const { value } = format.formatToParts(1).find((it) => it.type === "currency");
      const [word, ...others] = value.match(/[\p{L}\p{M}]+/gu) ?? [];
      if (word && others.length === 0 && !/\p{Sc}/u.test(value)) words.add(word);
    }
  }
}
console.log(`# Made by scripts/currency_words.mjs from Unicode CLDR ${process.versions.cldr}, © Unicode, Inc., under the Unicode License v3.`);
console.log([...words].sort().join(" "));
