//! Writes each target's examples into a folder of its name, under the folder that is given.

fn main() -> std::io::Result<()> {
    let root = std::env::args().nth(1).expect("name a folder");
    for (name, examples, _) in chainkv_fuzz::targets::ALL {
        std::fs::create_dir_all(format!("{root}/{name}"))?;
        for (number, example) in examples().iter().enumerate() {
            std::fs::write(format!("{root}/{name}/example-{number}"), example)?;
        }
    }
    Ok(())
}
