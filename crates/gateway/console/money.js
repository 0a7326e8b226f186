// Amounts, each in its own currency.

import { ask, whole } from "./parts.js";

let currencies = [];

export async function learnCurrencies() {
  currencies = await ask("/console/currencies");
}

/** Minor units of the currency with this number, with every digit. Only the first can lack a code. */
export function money(amount, number = 0) {
  const currency = currencies.find((it) => it.number === number);
  const [sign, units] = BigInt(amount) < 0 ? ["−", -BigInt(amount)] : ["", BigInt(amount)];
  if (!currency)
    return sign + whole(String(units)) + (number ? ` minor units of currency ${number}` : "");
  const scale = 10n ** BigInt(currency.decimals);
  const fraction = scale > 1 ? `.${String(units % scale).padStart(currency.decimals, "0")}` : "";
  return `${sign}${whole(String(units / scale))}${fraction} ${currency.code}`;
}
