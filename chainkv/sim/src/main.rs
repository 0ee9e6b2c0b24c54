//! The build that `reprise` makes and supervises.

fn main() {
    reprise_build::main::<chainkv_sim::ChainKv>()
}
