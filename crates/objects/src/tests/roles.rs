//! Credentials from the environment. Each test has its own, and names every address that is asked.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::*;

const KEYS: [(&str, &str); 3] = [
    ("AWS_ACCESS_KEY_ID", "KEYID7"),
    ("AWS_SECRET_ACCESS_KEY", "SECRET7"),
    ("AWS_SESSION_TOKEN", "SESSION7"),
];
const FAR_OFF: &str = "2999-01-01T00:00:00Z";

fn open(location: Location, variables: &[(&str, &str)]) -> Result<Arc<dyn Objects>, LocationError> {
    let get = |name: &str| variables.iter().find(|it| it.0 == name).map(|it| it.1.to_owned());
    Ok(location.open_in(folder_with(CREDENTIALS).path(), &get)?.unwrap())
}

/// A store that takes only requests with these credentials.
fn store_for(key: &'static str, session: &'static str) -> String {
    serve_by_head(move |head| match head.contains(key) && head.contains(session) {
        true => answer("200 OK", ""),
        false => answer("403 No", ""),
    })
}

fn issued(number: usize, expiry: &str) -> String {
    let keys = format!(r#""AccessKeyId":"KEYID{number}","SecretAccessKey":"SECRET{number}""#);
    answer("200 OK", &format!(r#"{{{keys},"Token":"SESSION{number}","Expiration":"{expiry}"}}"#))
}

fn metadata_service(credentials: impl Fn() -> String + Send + 'static) -> String {
    serve_by_head(move |head| match head {
        head if head.starts_with("PUT /latest/api/token ") => answer("200 OK", "PASS"),
        head if !head.contains("PASS") => answer("401 No", ""),
        head if head.contains("/security-credentials/ ") => answer("200 OK", "role"),
        _ => credentials(),
    })
}

/// What the store says to a put, with the credentials of each role in turn, if `service` is asked.
fn put_with_each_role(store: &str, service: &str) -> [Result<(), ObjectError>; 3] {
    let folder = folder_with("IDENTITY");
    let file = folder.path().join("keys");
    let file = file.to_str().unwrap();
    let roles: [&[_]; 3] = [
        &[("AWS_METADATA_ENDPOINT", service)],
        &[
            ("AWS_CONTAINER_CREDENTIALS_FULL_URI", service),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", file),
        ],
        &[
            ("AWS_ENDPOINT_URL_STS", service),
            ("AWS_WEB_IDENTITY_TOKEN_FILE", file),
            ("AWS_ROLE_ARN", "arn"),
        ],
    ];
    roles.map(|it| open(s3(store, ""), it).unwrap().put("name".into(), Vec::new()))
}

#[test]
fn a_file_comes_before_keys_and_keys_before_a_role_and_no_other_variable_counts() {
    let elsewhere = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = format!("http://{}", elsewhere.local_addr().unwrap());
    let names =
        ["AWS_METADATA_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3", "AWS_PROXY_URL"];
    let others = names.map(|name| (name, address.as_str()));
    let variables = [&KEYS[..], &others, &[("AWS_SKIP_SIGNATURE", "true")]].concat();
    for (file, store) in [("keys", store_for("KEYID42", "")), ("", store_for("KEYID7", "SESSION7"))]
    {
        open(s3(&store, file), &variables).unwrap().put("name".into(), Vec::new()).unwrap();
    }
    let store = serve(String::new());
    let absent = open(s3(&store, "absent"), &variables);
    assert!(matches!(absent, Err(LocationError::Unreadable { .. })));
    elsewhere.set_nonblocking(true).unwrap();
    assert!(elsewhere.accept().is_err());
}

#[test]
fn an_instance_a_pod_and_a_web_identity_get_their_roles_credentials() {
    let assumed = format!(
        "<R><AssumeRoleWithWebIdentityResult><Credentials><SessionToken>SESSION1</SessionToken>\
         <SecretAccessKey>SECRET1</SecretAccessKey><AccessKeyId>KEYID1</AccessKeyId>\
         <Expiration>{FAR_OFF}</Expiration></Credentials></AssumeRoleWithWebIdentityResult></R>"
    );
    let service = serve_by_head(move |head| match head {
        head if head.contains("WebIdentityToken=IDENTITY") => answer("200 OK", &assumed),
        head if head.contains("authorization: IDENTITY") => issued(1, FAR_OFF),
        head if head.contains("/security-credentials/role ") => issued(1, FAR_OFF),
        _ => answer("200 OK", "role"),
    });
    let puts = put_with_each_role(&store_for("KEYID1", "SESSION1"), &service);
    assert_eq!(puts, [Ok(()), Ok(()), Ok(())]);
}

#[test]
fn credentials_are_renewed_only_when_they_expire_and_none_is_ever_quoted() {
    let count = Arc::new(AtomicUsize::new(0));
    let fetches = count.clone();
    let service = metadata_service(move || match fetches.fetch_add(1, Ordering::SeqCst) {
        0 => issued(0, "2001-01-01T00:00:00Z"),
        number => issued(number, FAR_OFF),
    });
    let store = serve_by_head(|head| {
        let quoted = "KEYID0 SECRET0 SESSION0";
        match head.contains("KEYID0") {
            true => answer("403 No", &format!("Expired {quoted}")),
            false => answer("403 No", &format!("Denied {quoted} KEYID1 SECRET1 SESSION1")),
        }
    });
    let service = format!("{service}/");
    let objects = open(s3(&store, ""), &[("AWS_METADATA_ENDPOINT", &service)]).unwrap();
    assert_eq!(count.load(Ordering::SeqCst), 0);
    for word in ["Expired", "Denied", "Denied"] {
        let said = objects.get("name".to_owned()).unwrap_err().to_string();
        assert!(said.contains(word), "{said}");
        assert!(!["KEYID", "SECRET", "SESSION"].iter().any(|it| said.contains(it)), "{said}");
    }
    assert_eq!(count.load(Ordering::SeqCst), 2);
}

#[test]
fn a_role_that_gives_nothing_is_an_outage_that_names_it_and_quotes_no_answer() {
    let store = serve(answer("200 OK", ""));
    for (given, why) in [
        (answer("403 No", "bad token IDENTITY"), "it answered 403"),
        (answer("404 No", NO_SUCH_KEY), "it answered 404"),
        (answer("200 OK", r#""SECRET1""#), ""),
        (String::new(), "connection closed"),
    ] {
        for put in put_with_each_role(&store, &serve(given)) {
            let Err(ObjectError::Unavailable(said)) = put else { panic!("{put:?}") };
            assert!(said.contains("no credentials from the") && said.contains(why), "{said}");
            assert!(!said.contains("IDENTITY") && !said.contains("SECRET"), "{said}");
        }
    }
}

/// The library would go on to its default metadata service. Opening asks nobody, whatever it gives.
#[test]
fn half_a_source_is_refused_with_the_name_of_what_is_wrong() {
    let mock = serve(String::new());
    let web = [("AWS_WEB_IDENTITY_TOKEN_FILE", "token"), ("AWS_ROLE_ARN", "arn")];
    let cases: [(&[_], _); 10] = [
        (&[], "there are no credentials"),
        (&[("AWS_ACCESS_KEY_ID", ""), ("AWS_METADATA_ENDPOINT", "")], "there are no credentials"),
        (&KEYS[..1], "AWS_SECRET_ACCESS_KEY must be set"),
        (&KEYS[1..], "AWS_ACCESS_KEY_ID must be set"),
        (&[KEYS[0], ("AWS_SECRET_ACCESS_KEY", "SECRET7\n")], "plain ASCII"),
        (&web[..1], "AWS_ROLE_ARN must be set"),
        (&[web[0], web[1], ("AWS_ENDPOINT_URL_STS", "http://sts.invalid")], "must be https"),
        (&[("AWS_CONTAINER_CREDENTIALS_FULL_URI", &mock)], "TOKEN_FILE must be set"),
        (&[("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "SECRET7")], "must begin with /"),
        (&[("AWS_METADATA_ENDPOINT", "SECRET7")], "http or https address"),
    ];
    for (variables, why) in cases {
        let said = open(s3(&mock, ""), variables).map(drop).unwrap_err().to_string();
        assert!(said.contains(why) && !said.contains("SECRET7"), "{said}");
    }
}
