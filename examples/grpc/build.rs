//! Declares the service in Rust, so that building needs no `protoc`.

use tonic_build::manual::{Builder, Method, Service};

fn main() {
    let method = |name: &str, route: &str| {
        let method = Method::builder().name(name).route_name(route);
        let method = method.input_type("crate::Entry").output_type("crate::Entry");
        method.codec_path("tonic_prost::ProstCodec").build()
    };
    let service = Service::builder().name("Store").package("example");
    let service = service.method(method("get", "Get")).method(method("put", "Put"));
    Builder::new().compile(&[service.build()]);
}
