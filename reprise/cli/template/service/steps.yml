      # Add the steps that install what the `build` command of reprise.toml needs.
      - uses: dtolnay/rust-toolchain@stable
      - name: Install reprise
        run: |
          cargo install --locked {source}
      - name: Run the saved plans and stories
        run: reprise test
