      - uses: dtolnay/rust-toolchain@stable
        with:
          components: clippy
      - uses: Swatinem/rust-cache@v2
      - run: cargo clippy --all-targets -- -D warnings
      - run: cargo test
      - name: Install the version of reprise that Cargo.toml names
        if: github.event_name != 'push' || env.FARM
        run: |
          manifest=$(cargo metadata --format-version 1 | jq -r '.packages[] | select(.name == "reprise").manifest_path')
          cargo install --locked --path "${manifest%/sim/Cargo.toml}/cli"
