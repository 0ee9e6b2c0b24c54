//! The build that `reprise` makes and supervises.

reprise::main!(chainkv_sim::ChainKv);
