//! Scenarios for the ledger's data. The transition function is tested against a model in
//! `kedge-proof`, where each of its blocks can be verified as well.

mod evidence;
mod genesis;
mod new_keys;
mod roster;
mod signatures;
mod spares;
mod state;
mod units;
mod vacancies;
mod vectors;
