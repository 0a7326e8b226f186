// Prints the months' names in every language that has a code of two letters, from Node's copy of the Unicode CLDR.
// Each month has a line.
//
//     node scripts/month_names.mjs >crates/cli/src/saved/months.txt

const letters = [..."abcdefghijklmnopqrstuvwxyz"];
const codes = letters.flatMap((first) => letters.map((second) => first + second));
const locales = Intl.DateTimeFormat.supportedLocalesOf([...codes, "fil", "de-AT", "sr-Latn"]);

console.log(`# Made by scripts/month_names.mjs from Unicode CLDR ${process.versions.cldr}, © Unicode, Inc., under the Unicode License v3.`);
for (let number = 0; number < 12; number++) {
  const names = new Set();
  for (const locale of locales) {
    // Many languages inflect a month that has a day.
    for (const fields of ["short", "long"].flatMap((month) => [{ month }, { month, day: "numeric" }])) {
      const format = new Intl.DateTimeFormat(locale, { ...fields, calendar: "gregory" });
      const { value } = format.formatToParts(new Date(2027, number, 15)).find((it) => it.type === "month");
      names.add(value.replace(/\.$/, "").toLowerCase());
    }
  }
  console.log([...names].filter((it) => /^[\p{L}\p{M}]{2,}$/u.test(it)).sort().join(" "));
}
